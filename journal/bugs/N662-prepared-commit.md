# N662: a `COMMIT PREPARED` disproves the history

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
After a failover without loss, surviving commits were `rewound`.

**Cause.** The header of that record has no transaction id, so the anchor did not match.

**Fix.** A header without an id matches by its LSNs and its time.

**Test.** `recognize_a_prepared_commit_by_its_time`.
