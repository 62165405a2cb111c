# Backup and restore

## Problem

The log is the only durable state. A backup has to run under traffic. A restored log has gone back, so clients need an
explicit reset, and no client may ever see its version decrease or a half-restored database.

## Options for the backup

| Option | Assessment |
| --- | --- |
| Copy a log server's directory | Reasoning only. Compaction deletes files during the copy, so it needs a file system snapshot or a stop. With more than three servers, no directory holds every shard. It also ties the backup to the storage format and the server count |
| Read all streams as of one version (chosen) | It reuses `LogReader::read_snapshot`, with its failover between replicas, and needs no change in the log server. It must finish within the retention window |

## Keeping versions increasing

A restored directory keeps the log's identity, and the log forks only once a reader that has seen later records connects.
If every engine has restarted too, a client may be the only one that remembers the later versions. So a restore starts a
new timeline unconditionally. Which one?

- The backup's timeline plus one is wrong if the lost log was rewound after the backup, or if the same backup is restored
  twice. The process test covers the first case.
- Asking the operator fails when the cluster is gone and nobody noted the number. It remains as `--timeline`.
- The Unix time in seconds (chosen) is above both, unless a log averages more than one rewind per second. It fits the
  32-bit timeline until 2106. The price is an unusual version such as `[1799300944, 47873]`.

The restore first replays the backup's forks and advances to its position, and only then forks. Starting the new timeline
at position 0 would be simpler, but would mark every earlier version as discarded, including those that restored
idempotency keys return.

## Hiding a partial restore

The application is the last record. Engines serve nothing without one, so they and the gateways can keep running. A
primary would deploy its own directory over the rows of an interrupted restore, so it now refuses a log that has commits
and no application.

A review found a second way in. The restored log has no rows at the backup's position, since they follow it. For one
retention period it still accepted a rewind to there, or a failover with a lag, which emptied the database. The record of
the application now moves the retention horizon to itself. A separate lower bound for forks would have changed the
format of the replicated state, and no earlier version can be served in any case.

## Measurements

Development build, four network namespaces on one 32-vCPU machine that was shared with other work, TLS on all links.

| Step | Result |
| --- | --- |
| Backup of 488,000 rows, idle cluster | 0.75 s, 61 MB |
| The same under 600 commits/s, load average about 80 | 1.0 s, with no delivery slower than 250 ms |
| The same at a load average of about 150 | 6.2 s. The reader left all three log servers as silent, and retried |
| Restore | 1.7 s. Row counts per table and the number of idempotency keys were equal afterwards |

At 0.75 s per 488,000 rows, 160M rows would take about 4 minutes (extrapolated), which is close to the default retention
of 6 minutes. A log of that size should have a longer one.
