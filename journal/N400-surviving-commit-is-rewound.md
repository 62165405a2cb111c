# N400: a commit that survived in PostgreSQL is reported as `rewound`

**Found by** the simulation with a PostgreSQL source, in 9 of 10,000 seeds on `4085a2d`: "was reported as rewound, but no fork discards it".
No row was wrong, and no lost commit was confirmed.

**Cause.** The source counts a version as lost unless it can prove that the server still has its commit. The eight seeds that were read had two causes:

- After a restored disk, the only proof is the position of the restored slot, which can be below commits that the copy has (seeds 102003, 105244,
  105565 and 107765). A restore without a slot proves nothing.
- A reload is repeated from a checkpoint that predates it, after a takeover or a restore of the log (seeds 103360, 104169, 107731 and 107985). The
  second reload counts all versions above the switch point as lost, including those that the first one has issued.

The simulation accepts the same answer whenever the log can fork at the proven position. It fails only where the log could not, so that
[`upstream_forks`](A11-lost-commit-below-the-fork.md) gives it. The first guess was therefore an error of the check. The check is right, and is unchanged.

**State.** Open, and no fix was built. A restored server writes other commits at the same LSNs, so an exact answer needs the identity of every commit,
and the log keeps [one per 16 MiB of WAL](N95-failover-after-restore.md). Guessing the other way would confirm a lost commit, which is [A10](A10-lsn-of-another-server.md).

**Test.** The expected failure `confirm_a_restored_commit_above_the_position_of_the_slot`.
