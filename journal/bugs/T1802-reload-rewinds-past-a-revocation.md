# T1802: a reload rewound past a revocation that PostgreSQL still had

**Found by** an independent model that tested the clients' access control. `540a432` has it too.

**Symptom.** The URL led to another cluster with the same data, as after a dump and restore. During the reload, users got rows of a project that they had left a minute earlier, at first without `stale`.

**Cause.** The log forked at an estimate of the last surviving commit: the snapshot for another system identifier, and the slot for a restored disk. Queries served that old state,
and gateways count any version of a later timeline as newer than their last probe.

**Fix.** The log discards only what `WalProof` shows to be lost: it forks at the divergence, and without one at its head. The estimate is deleted.
Keeping it and making every table wait was rejected: new tabs would get no result during the reload, and engines would rewind for nothing.

A physical clone that has continued by logical replication has a revocation without its WAL, so that proof is wrong about its rows. After any rewind, the queries with a guard or a subscriber role
therefore waited for the snapshot, and since [T2301](T2301-rewind-restores-access-without-a-guard.md) all do. A wait for such a commit is still answered with `rewound`.

**Tests.** `restore_no_deleted_row_during_the_reload_from_another_cluster` and `restore_no_revoked_access_during_the_reload_from_a_clone`.

**Cost.** Clients keep the lost commits between the newest proven anchor and the divergence until the snapshot arrives, and all of them if the WAL cannot be read. No wait for them is confirmed.
After a failover that loses commits, a query with a guard or a policy keeps its last rows as `stale`, and a new tab gets none, until the reload ends.
