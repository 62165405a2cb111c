# N410: the WAL proof credits a run with the WAL of another

**Found** by an independent model that tested the PostgreSQL source.
After a restore, the original standby was promoted, and a commit from between the two was confirmed.

**Cause.** A commit from before the restore proved the discarded WAL up to the switch point.

**Fix.** WAL that replaces a later known commit proves nothing beyond the matched commit. Without a commit from after an earlier loss, a proof ends at that loss.

**Test.** `credit_no_run_with_wal_that_an_earlier_restore_has_discarded`. A test with copies of a stopped server passed without the fix, since
the shutdown checkpoint ends the proof.

**Cost.** In those cases, surviving commits after the matched one are `rewound` too.
