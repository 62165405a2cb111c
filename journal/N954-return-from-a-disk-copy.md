# N954: a return from a complete disk copy reports common commits as rewound

**Found** by an independent model that tested the fixes of N702, N705 and N846.

**Symptom.** The URL moved to a disk copy that had every commit, and back to the original primary. The commits after the last sample got `rewound`.

**Cause.** The fix of [N705](N705-return-to-the-original-primary.md) samples the last common commit only before a reload, and this move had none.

**Fix.** The anchor is also sampled when the log continues with another run.

**Test.** `prove_the_last_anchor_of_a_run_after_a_return_from_its_copy` in `crates/postgres`.

**Open.** An LSN above that anchor is still `rewound`, such as that of a commit to an unpublished table. The log has seen no commit there by which to exclude
a restored memory image. `prove_the_wal_above_the_anchor_after_a_return_from_a_copy` is expected to fail.
