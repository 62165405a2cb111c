# A budget for catalog checks

**Problem.** Each batch is checked against the catalog before it is applied. At 5,000 commits/s that took 0.3 cores of PostgreSQL, and the cost grows with the number of tables.

**Where the time goes.** The statement is prepared, but PostgreSQL builds the executor state of its 40 scans for every run, with cold caches. These are the backend's
µs per statement for four tables, in three alternating runs of 150, on PostgreSQL 15 and a shared machine with a load of 70:

| Statement | µs |
| --- | --- |
| `SELECT pg_current_snapshot()` | 254 to 326 |
| The check | 1,594 to 2,326 |
| Only `xmin` and `xmax` of the known rows, by `ctid` | 412 to 526 |
| The same, with index probes for new rows | 493 to 834 |
| Only `xmin` and `xmax`, all through indexes | 679 to 886 |

So a cheap test of row versions, with the whole check only after a difference, gains a factor of 2.5. It was not built: that alone misses 0.1 cores, it still grows with the tables,
and it is a second list of catalog rows, in which an omission would be a wrong result. It would shorten the delay below by the same factor.

**Design.** The check returns its own duration on the server, and `CheckBudget` delays the next batch so that checks take a fourteenth of the time at most. Every batch is still
checked, so no guarantee changes. A quiet database has no delay, and neither has a full batch. The delay is 100 ms at most.

**Cost.** Above about 70 commits/s, batches are 14 checks apart instead of 3 ms. With a check of 1.1 ms, that adds about 6 ms to the mean latency.
That figure is computed. On the loaded machine below, batches were 24 ms apart instead of 5.

**Result.** CPU time of the control connection's backend, with `pgbench` at 5,000 commits/s on four small tables, in three alternating runs of 10 s on a shared machine with a load of 130:
0.385, 0.375 and 0.395 cores before, and 0.087, 0.088 and 0.086 after.
