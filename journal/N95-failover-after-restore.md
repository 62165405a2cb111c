# N95: a failover after a disk restore confirms a lost commit (open)

**Found** by an independent model that injected random faults into the PostgreSQL source. A restored disk lost a commit, and wrote past
the log's head on the same timeline. Its standby was promoted before the source had forked. `minimum_version` then got 200 without the
commit, also with `server_start`.

**Cause**, from reading the code. `session/continuity.rs` takes the switch point as proof that all earlier commits survive, although the
history that it left is not the one that the log followed. The fixes of A10 and A11 do not cover this.

**Fix.** None was tried.

**Test.** `report_a_commit_that_a_restore_lost_before_a_failover_as_rewound` is an expected failure.
