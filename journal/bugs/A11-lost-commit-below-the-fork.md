# A11: a lost commit below the log's fork is confirmed

**Found** by an independent model that tested suspected bugs.
A reload came between a commit and the failover that lost it, and `sync` succeeded.

**Cause.** Only the log's forks told gateways what was lost, and the log cannot fork below its snapshot or its retention. A failover during a
reload was not even compared with the former server.

**Fix.** The snapshot's deploy carries PostgreSQL's own switch point in `Schema::upstream_forks`, and gateways answer `rewound` above it. Until
that deploy, results still include the commit. The checkpoint keeps the former server during a reload. If PostgreSQL has restarted and the slot
proves nothing, all earlier versions count as lost.

The simulation now checks that an answer includes the server's commit at its `minimum_version`. One of its 200 seeds showed that the first fix
missed the versions between the fork and the snapshot, which still have the lost rows. So in this case the log forks again before the deploy.

**Tests.** `report_a_lost_commit_below_the_snapshot_as_rewound` and `keep_every_guarantee_with_a_postgres_source`.

**Cost.** One optional field in the stored application, and `rewound` for surviving commits after a restart that also lost the slot.
