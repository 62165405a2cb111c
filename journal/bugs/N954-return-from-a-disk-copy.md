# N954: a return from a complete disk copy reports common commits as rewound

**Found** by an independent model that tested the fixes of N702, N705 and N846.

**Symptom.** The URL moved to a disk copy that had every commit, and back to the original primary. The commits after the last sample got `rewound`.

**Cause.** The fix of [N705](N705-return-to-the-original-primary.md) samples the last common commit only before a reload, and this move had none.

**Failed attempt.** Sampling the anchor at each change of the run left the commits of unpublished tables above it.

**Fix.** The sampling by runs is [deleted](../commit-identity.md). A commit with a mutation id is an anchor whatever its tables, and an unproven version is `outcome_unknown`.

**Tests.** `confirm_a_common_commit_after_a_return_to_the_original_primary`, and those of [N400](N400-surviving-commit-is-rewound.md).
