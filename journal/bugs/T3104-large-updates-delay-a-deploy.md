# T3104: large updates that saturate the source keep a deploy waiting (open)

**Found by** a lead from `scripts/postgres_history`
(`--seed 3104 --duration 50 --large-interval 3 --large-prefix update --deploy-interval 3 --migration-interval 0 --faults`),
and by an independent model that tested deploys.

**Symptom.** Beside 23 updates of 60,000 rows, a deploy that copied one table took 68 s, and so ended only after the updates. The copy did not restart, and the checker reported no violation.

**Measurements.** A deploy adds a column of a table, while one session updates 120,000 of its rows to 256 bytes each, pauses, and repeats.
PostgreSQL 15 and all nodes ran on four cores of a loaded, shared machine. Each figure is one run, and the timeout was 45 s.

| Table rows | Pause | Rows per transaction | Deploy | With `540a432` |
| --- | --- | --- | --- | --- |
| 2,000,000 | no updates | | 15 s | |
| 2,000,000 | 6 s | 120,000 | 16 s | |
| 2,000,000 | 2 s | 10,000 | 22 s | |
| 2,000,000 | 2 s | 120,000 | timeout, with 1.2 million rows copied after 40 s; 32 s in a second run | timeout, with 1.0 million rows copied |
| 200,000 | 2 s | 120,000 | 3 s | |
| 400,000 | 0.3 s | 10,000 | 34 s | |
| 400,000 | 0.3 s | 120,000 | timeout twice, once measured with 81,840 rows copied | timeout, with 61,840 rows copied |

So it is no regression. It needs a source without spare time: its main thread used 100% of a core in the last row, and 88% with `540a432` in the fourth.
Lack of CPU alone does not explain it, since the same updates in small transactions let the deploy end.

**Causes.**

1. The copy gets only the time that the stream leaves, which is what the timeouts above show. `get_copy_state` pauses it while the log lacks
   `PENDING_ROW_COUNT_MAX` rows of its stage, and the stream's own writes count among those. That limit is inferred: the one for a lagging
   stream would still allow four fetches per second, and the copy made about four of full size in 45 s.
2. A complete copy cannot become live while the source is behind. `can_switch_to` needs a commit before which neither copy has unapplied
   writes, and within a backlog of large transactions their queue never drains. In the simulation, 700 consecutive checks found one unapplied
   transaction in the staged copy and three in the live one. One small transaction after every second large one did not help.

**State.** Open. Counting only copied rows would lift the first cause, but not the second. That one needs the source to drain both queues and
flush the stage between two commits of a backlog. Neither was attempted: the second changes the code that keeps half a transaction invisible.

**Tests.** `deploy_within_a_backlog_of_large_transactions` in `crates/simulation/tests/deploys.rs` is the expected failure of the second cause.
Its control, `deploy_within_a_backlog_of_buffered_transactions`, has the same backlog below the limit for large transactions.
The first cause has no test: the simulated session ignores the pause of a copy.
