# T2301: a rewind restored revoked access for a query without a guard

**Found by** an independent model that tested the fix of [T1802](T1802-reload-rewinds-past-a-revocation.md).

**Symptom.** After a switchover to a clone that had repeated a revocation without its WAL, a query with `EXISTS (... usr = :jwt_sub)` in its own `WHERE` showed
the revoked rows again for the whole reload, to open and to new tabs, at first without `stale`.

**Cause.** Only queries with a guard or a subscriber role waited after a rewind. That tried to tell from a query's form whether it controls access.

**Fix.** No query reads a rewound log: if the fork discards a position, every table waits for the snapshot. The selection of queries is deleted, and so is the separate wait for a fork to before a deploy.
Adding the queries that read a claim was rejected: `WHERE is_public` or `WHERE share_token = :token` controls access without one.
The log still rewinds, since that is what answers a wait for a lost commit with `rewound`.

**Test.** `restore_no_revoked_access_during_the_reload_from_a_clone`, which now also has a query with a claim and one without. It used to expect the rewound rows of an unguarded query.

**Cost.** After a failover or a restore that loses commits, every tab keeps its last rows as `stale`, lost commits included, and a new tab gets none, until the reload ends.
A reload that discards nothing serves its old rows as before.
