# A12: a slot that survives a failover confirms a lost commit

**Found** by an independent model that tested the PostgreSQL source.
The source had issued a version for a commit that it never received. It continued on the promoted standby, whose WAL then passed that version.

**Cause.** Versions above the log's head were issued, and the log forked only if it had a lost commit itself.

**Fix.** `/v1/status` [issues only committed versions](A10-lsn-of-another-server.md), and every new timeline of PostgreSQL causes a reload, as the
manual says. So a version that a backend computes itself is `rewound` too.

**Test.** `fork_after_a_failover_that_keeps_the_slot_and_loses_an_undelivered_commit`.

**Cost.** A failover with a surviving slot costs a reload, unless the slot is [synchronized](../synchronized-slots.md).
