# Targets

"Released" is `540a432`; [its own page](targets-540a432.md) has the figures and the unfinished work that it came with. [bugs/](bugs/README.md) has each bug's file.

## Bugs

"Fixed" means that the bug's script holds, unadapted, and that a test covers it. All 58 scripts of LEAK, WRONG and PG held on a development build of `f1d7914d`. At `07bf9623`, 59 scripts of LEAK, WRONG, PG and TIME held; one needs PostgreSQL 17, one could not start its database, and one of TIME was stopped before its end. The 17 of PG held on PostgreSQL 15 and 18 at `a1709edb`,
the 21 of TOOL at `bf01a3ef`, and the 6 of MEM shortly before `392deaf4`. The others were run by the authors of the fixes. The new tests of the engines' memory were not run against the unfixed code.

| Family | Fixed | Fixed, with a narrow remainder in the [known issues](../docs/known-issues.md) | Open |
| --- | --- | --- | --- |
| Leaks | LEAK1 to 5, 7 to 10, 12 to 15; U7, U20, U25, U27, N1101, N1102, E3 | LEAK6, LEAK11, U28, U29, E11 | |
| Wrong answers | WRONG1 to 11; E6, N1410, T1704; U5, by its documentation | | A16b, A17, N302, U10 |
| Memory | MEM1 to 6, J1 to J3, U35, U37, U44, U45. U36 by its peak of 294 MiB, not in a cgroup. U24's cause, without a test of its own | U19, U38 | |
| Source | PG2 to 10, PG13; H23, N151, U18, U40, U43, U80, D2 | PG1, PG11, H24. N91, N22, K19, N874 and U21 cause no reset now, but still a copy | PG12, D4, N25, N562 |
| Time limits | TIME1, 2, 4 to 6, 8, 9; U49, U50, U56, N200, N831, N852 | O1, N522, N761, TIME3 | Improved, but beyond their limits: TIME7, TIME10, U47, U48. Not attempted: C5, Q, U55, N471, N920 |
| The log's disks | N811, N942, N943, L15, L16 | N103, before `finalize-upgrade` | N102 |
| Tools | TOOL1 to 26; [the contradictions](contradictions.md) | U22: a claim that no query reads | U58 has no fix without a trigger in the database |

Given up: [U13](bugs/U13-old-client-gets-rewound.md), since no server can change what an old client does with an unknown code.

No expected failure shows the CPU time that remains of TIME7, TIME10 and U47.

## Testers

Each was an independent model with its own checker. The first three tested the release's code, and the others the fixes.

| Part | Record | Fixed finds | Open finds |
| --- | --- | --- | --- |
| The core, under faults | 33M results, no wrong row | T1, T3 to T7. With a remainder: T2 | |
| Connectors and clients | 711,000 results on PostgreSQL 15 and 18, no wrong row | T101 to T106 | |
| The operator's tools | 354,000 results | T201 to T204 | |
| The fixes of clients and confirmations | | T301 to T304. With a remainder: T305 | |
| The fixes of access: reading hidden rows | | T401 to T409 | |
| The fixes of the source's waits and copies | 200,000 results | T501 to T504 | |
| The fixes of memory | 42,000 results, no wrong row | T602 to T604. With a remainder: T601 | |
| The second fixes of guards and clients | 240 comparisons of `check`; 38,450 results | T701 to T703, T705 | T704 |
| The fixes of locks, leases and T5 | 4,200 commits on PostgreSQL 15 and 18; 6,573 commits under clean stops, none lost | T801 | T802, a variant of H20 |
| The last fixes of access, for 5 minutes | 160 comparisons of `check` | T903. With remainders: T901, T902 | |
| The fixes of T601 to T604, for 10 minutes | 54,000 results, no wrong row | T1001, T1002 | |
| The proof of guards, and schema files | An upgrade and a rollback; about 40 attempts to expose later columns | The leaks T1101, T1102 and T1105. With remainders: T1103, T1104 | |
| Restarts, the engines' journal and their files | 571,000 results, no wrong row | T1201. With a remainder: T1202 | |
| The write path and the source's socket | 217,000 results, no wrong row | T1301 | |
| Standbys, moves and fetches, also beside the release | 730,000 results, and **one wrong answer** | T1401 | |
| The dataflow, compressed rows and the finalization | 167,000 results, no wrong row | T1501 | |
| The fixes of T1401 and T1201, for 8 minutes | 87,000 results, no wrong row | | |
| The core at `e8f9d4ea`, against the list of promises: 55 covered and 16 in part, without PostgreSQL and the clients | 1.1M results, no wrong row | T1701 to T1703; T1704, from a lead | |
| The clients and PostgreSQL 15 and 18, at `e8f9d4ea` | 259,000 results, and **one leak** | T1801, T1802 | |
| The operator's tools, the upgrade from the release, and the commands of the README and the guide | 1.3M results, no wrong row | T1901 to T1904 | |
| Further columns, copies and routings | 2.2M results, no wrong row | T2001, T2003. With a remainder: T2004 | T2002 |
| The fixes of the source and of guards | 18,000 results, and **two leaks** | T2301 to T2303 | |
| The log's merges and repairs, and readers | 11,900 versions, no lost commit | T2101, T2102 | |
| Restarts of engines, handshakes and returns | 139,000 results, no wrong row | T2201, T2202 | T2203, a cost without a broken promise; see the leads |
| Old rewinds, and deploys that wait for engines | 552,000 results, no wrong row | With a remainder: T2403 | T2401, T2402 |
| Hedged fetches, paced deltas and rejections | 132,000 results, and **one removed row** | T2501, T2502 | |

T1101, T1201, T1202, T1301, T1401, T2001, T2102, T2201, T2202, T2303, T2403, T2501, T2502 and parts of T1103, T1104 and T1801 were regressions of unreleased changes.
No tester has run the fixes of T501 to T503, T801, T1002, T1101, T1102, T1104, T1105, T1301 and N1410, or `76226b97`. Nor has one run those of the demo, T1901 to T1904, U44's old bases, or any find from T2101 on.
Their authors reran the finders' scripts.

Changed tests, and who checked them:

- The new overload test had its 10 s raised to 70 s after a failure on starved CPUs. A tester judged its replacement weaker too, so it has the 10 s again.
- The mock engine's change is as strict, by the tester of the clients. The test of unreadable values had become weaker, and is strict again.
- `check_copied` no longer expects a reset, but asserts nothing about resets either. The checker of recorded histories does: it now accepts no reset after a copy.
- **Two tests of the store's costs are looser,** by two testers: a poll may answer 150 reads instead of 50, within the earlier bytes, and neighboring keys share one request. [The reasons](store-reads.md).
- Testers read the other tests that the work on speed, guards, recovery and the source changed, and found them as strict, apart from assertions about deleted mechanisms.
- **T1501's test is weaker,** by a tester: a process test with PostgreSQL replaced the deterministic one, and the simulated primary's wait for its gateways has none. Nor has `wait_for_loaded_columns`.
- No tester has checked `restore_no_revoked_access_during_the_reload_from_a_clone`, which now expects no rows during the reload; the count of adopted bases in `large_inputs.rs`, which is 2 instead of 1; or TOOL12's replaced test.
- Six tests of the reader's deleted rules were replaced. A tester read only the names of their successors.

A failure of `report_a_lost_commit_of_an_unpublished_table_as_rewound` on a contended host was [a race in `up`](bugs/Q-ready-without-an-active-writer.md), which is fixed.
On that host, `keep_the_proof_of_an_interrupted_reload` once could not connect to its database for 10 s. The real-time tests now run one per two cores, with unchanged limits.

`keep_guarantees_during_process_faults` once acknowledged commits 13 s after a fault, instead of 10. Another process was filling the disk then, and the nodes' logs show gaps of 1 to 3 s around their writes.

## Figures

At [full size](full-size-after-speed.md), each figure is of one run of `13b1adcf`, on hosts that took up to half of a machine.

| Figure | Required | Released | Now | Verdict |
| --- | --- | --- | --- | --- |
| Engine CPU time per view | 170 µs | 500 µs | 359 µs | **Missed** |
| Opening 2M subscriptions | 12 s | 34 s | 31 s | **Missed** |
| All engines restart | 10 s | 54 s | 27 s | **Missed** |
| Ten times the churn: delivery; first result | 2 s; 10 s | 3.2 s; 19 s | 0.57 s; 6.5 s | Met |
| Three times the commits | Report; the goal is 2 s | 3.2 s | 0.58 s; 7.9 s in an earlier run | Met once |
| A rewind of 2 s | 2 s | 7.2 s | 0.93 s | Met. The failover was not run |

On one idle machine, these are the medians of three alternating pairs of the release and `0cc02c00`. [Benchmarks](../docs/benchmarks.md#opening-restarts-and-commit-rates) has the commands and each run.

| Figure | Required | Released | Now | Verdict |
| --- | --- | --- | --- | --- |
| `open_tabs_s` of `peak` at scale 0.4 | 0.5x | 12.0 s | 8.6 s | **Missed:** 0.72x |
| Its engine cores | 0.75x | 4.42 | 3.71 | **Missed:** 0.84x, and with a lowest standby share of 0.47 instead of 0.54 |
| Its delivery p99 | 0.7x, at scale 1 | 7.5 ms | 5.6 ms | **Missed:** 0.75x, within the spread. Not run at scale 1 |
| `restart-all-engines` | 10 s | 16.5 s | 9.4 s | Met |
| Two engines at 72,000 commits/s: slowest delivery | | 3.9 s | 0.14 s | Not compared with `0a24ba4` there |

The release's 21 to 24 s of `open_tabs_s` included [a fault of the generator](opening-tabs.md), whose fix is no gain of the service. With the faster opening, standbys are built within the measured window,
so the cores of both builds exceed the earlier 2.6. No pair has measured the steady state alone.

| Other figures | Required | Before | Now | Verdict | Method |
| --- | --- | --- | --- | --- | --- |
| TIME10: slowest delivery after the kill | 10 s | Not within 65 s; 24, 22 and 38 s with `e8f9d4ea` | 23, 23 and 44 s with `a4137640`, each after the load had ended | **Missed** | [TIME10](bugs/TIME10-overload-outlasts-its-cause.md) |
| The highest commit rate of two engines | That of `0a24ba4` | Below it | Below it, in single runs on a shared machine | **Missed** | [Standbys](standby-partitions.md#the-highest-commit-rate) |
| A PostgreSQL backlog across a veth pair: boards; normalized | Report; the goal is 60,000; 50,000 | 16,500 to 25,000; 14,100 to 15,500 | 51,000 to 53,000; 33,800 to 34,700 | Reported | [The walsender](walsender-queue.md) |

### Promised time limits

These are runs on one otherwise idle machine of 32 cores, with three seeds. The host took much CPU time in those marked †. **None has been repeated at full size.**

| Scenario | Required | Released | Now | Verdict |
| --- | --- | --- | --- | --- |
| `pause-busy-engine --duration 40`: its tabs; the others | 6 s; 2 s | 1.8, 4.7†, 7.4 s; 1.8, 0.9†, 2.8 s | 1.4, 2.0, 1.0† s; 0.37, 0.25, 0.21† s, at `a4137640` | Met |
| `commit-surge --duration 65`: current again | 10 s | 11.6 s | 2.6, 4.6, 12.7† s, at `a4137640` | Met in two of three |
| `freeze-zone`†: its tabs; new tabs | 10 s; 10 s | 6.0, 7.7, 8.0 s; 14.5, 13.8, 14.0 s, beside two other scenarios | 4.7, 4.6, 4.5 s; 5.5, 5.5, 5.4 s, at `b44c756e`, as are the following | Met |
| `freeze-1-of-3`† | 1 s | 0.6 to 0.8 s | 0.57, 0.63, 0.55 s | Met |
| A rewind; a failover of 2 s, at scale 0.25† | 2 s | Not run | 0.08, 0.04, 0.38 s; 0.09, 0.10, 0.14 s | Met |
| A further column at scale 0.25†: unchanged queries, from a commit's arrival | 2 s | Not run | **3.3,** 1.2, 0.9 s. From the acknowledgement, at most 0.51 s | Met in two of three |
| The same with PostgreSQL, at scale 0.05† | 2 s | 6 to 15 s | 0.17, 0.18, 0.18 s | Met |
| `upgrade` from the release at scale 0.04, once, on a shared machine | 2 s | | 0.41 s, and one unexplained disconnect | Not settled |

`rolling-restart` and `freeze-1-of-16` were not run. [Benchmarks](../docs/benchmarks.md#failures-and-upgrades) has the commands.

## What the fixes cost

Three alternating pairs showed no cost of the fixes of access, memory and the source at the peak, with the simulated primary (`7cc6d5b7`). Most other figures here are single runs on a loaded machine.

| Fix | Cost |
| --- | --- |
| The fixes of recovery, tools and the source, together | None at `peak` with scale 0.4, in three alternating pairs of `e8f9d4ea` and `a4137640`: 6.8 and 6.6 cores, a p99 of 5.6 ms in both, and 9.8 and 9.2 ms for acknowledgements. Opening took 8.9 and 9.4 s, within the spread |
| [Further columns](further-columns.md) | A deploy waits for the slowest engine's load, and answers 1 to 2 s later |
| [U49](bugs/U49-rolling-restart-moves-partitions.md), T6 | A removed engine's partitions have one replica for 30 s longer. An engine is ready at least 3 s later, and a last gateway stops 2 s later |
| [Incremental merges](incremental-merges.md) | Log format 5. Under overwrites of one large stream, commit p99 rose from 41 to 79 ms on a shared machine, with overlapping ranges |
| [Hedged fetches](hedged-fetches.md), [handshakes](bugs/U50-serial-handshakes.md) and [returns](bugs/U44-tabs-stay-away-from-home.md) | A slow resume can be evaluated twice. A slow handshake takes up to four sockets. Returns add up to a third to the churn |
| N831, N852, T4 | Samples take about 3% of a saturated link. A view that saturates its gateway's link waits up to 40% longer |
| T1802, T2301, T2302 | After a failover of PostgreSQL that loses commits, every tab keeps its rows as `stale` until the snapshot ends, and gets its reset only then. A URL with several hosts never returns to an earlier timeline |
| LEAK6, U43 | 33 bytes per log record. A backlog of large transactions delayed another table by 23.5 instead of 14.6 s, in one run |
| T705 | A Python result after 2 s of quiet takes one more round trip |
| Plans and names | Protocol 13. `finalize-upgrade` resets, once, every query that uses a view, function or policy. Some queries and schema files are [now refused](../CHANGELOG.md#now-refused) |
| [Proven intervals](proven-intervals.md) | The check before a batch takes 3.4 instead of 2.2 ms with 24 dependencies. With row level security, an `ALTER` or `GRANT` makes a query wait until the source has caught up, and continuous DDL can starve a lagging one |
| Errors | They show no values. The engine's log has them |
| U27 | A query with policies gets no first result after 30 s without replication |
| Clients | A change of claims resumes all of a tab's subscriptions. A busy Python subscription sends up to 4 `describe` requests per second |
| [Admission](memory-admission.md) | A resume can end with `unavailable`. Small engines keep less history during an import, and rebuild their pages more often |
| [Leases](postgres-leases.md) | A pause of 10 s repeats a running snapshot or copy. With 2,000 partitions a commit waits up to 0.7 s, instead of 0.1 s, for its catalog check |
| T601 to T604 | While memory is short, one tenant's large views run one at a time, and a lane's updates wait while it is rebuilt. Not measured |
| [Guards](guard-proofs.md) | Some safe guards of two keys need `with`. `finalize-upgrade` refuses until such a query is corrected, so a leaking one is served until then |
| [Reads of stored rows](store-reads.md) | The event loop has 10 to 25% more work per view, and merges about 20%. JSON rows take 1.7 times the disk, and the peak's engines at scale 0.4, with their journals, 1.45 times. A rollback loads all rows again |
| [The engines' journal](restart-of-all-engines.md) | About 1.7% of an engine's CPU time, and up to 256 MiB of disk. If both replicas of a partition stay unready, its tabs wait 5 s instead of 0.8 s |
| [Standbys in idle time](opening-tabs.md) | They open later: 99% after 100 s at full size, against 60 s. Tabs get 14% more bytes while many open |
| [First results](first-results.md) | The giant team's slowest delivery rose from about 470 to 560 ms, for an unknown cause |
| [The walsender's queue](walsender-queue.md) | Reads come 13 to 52 ms later while it is behind |

## Unfinished

- **Speed.** [What stands in the way](full-size-after-speed.md#what-stands-in-the-way). Many changes were measured only together, or only on a shared machine, as their entries say. The normalized schema's views open no faster.
- **Access.** The remainders of LEAK6, LEAK11, U28, U29 and E11. A query's joins and optional claims still have rules of their own, beside [the proof of guards](guard-proofs.md).
- **Memory.** U36's command has not run in a cgroup. In [the last run of 30 minutes](growth.md#after-the-fixes), log servers and primaries still grew by 0.5 to 2% per cycle, and so did a restarted engine's disk, whose fix came later.
  One of two runs with 64 MiB engines failed with 18 resets of lagging tabs across table rewrites.
- **Source.** 26 of the 28 deployment cases hold on PostgreSQL 15, and 23 on 18. D4 fails; the others lack an extension here, or a path of the adapted script. The scenarios `postgres` and `postgres-failover` have their earlier size again (U79), and have not run at it.
  `scripts/postgres_history` has not run since T2301's fix, and may still expect results during a reload.
- **Recovery.** A crashed engine's views without a standby are rebuilt, which is CPU time (TIME10, C5). A deploy's changed views all open at once: unchanged queries then took 2.4 to 3.0 s on a shared machine.
  By the code, a large log disk that a rebuild fills to within 200 MiB still waits for the horizon.
  A log server is rebuilt one file at a time, which exceeded a simulation's limit in one seed.
- **Leads without a test.** If both engines crash just after a deploy has reloaded a table, 3 of 25 rounds took 7 s; the simulation does not show it. An engine without room for a view that is routed to it stays half busy,
  probably since its standby is requested again after each refusal (T2203). Each hedge that wins restarts the other resumes of its view. A burst of medium deltas over 20,000 views caused 5,293 fetches.
  One of five log servers with an old disk once kept exiting with a full disk. A finished backup may hold the horizon for 30 s. Large transactions every 3 s kept a deploy's copy unfinished for 15 s.
  The Python client returns the `double precision` value `1e23` as a `Decimal`. A hidden tab's token may expire if its function returns the same one.
  `COLLATE name` in a function's body is resolved on the source's path, without `USAGE`. `EXECUTE` that is revoked on a built-in function is not checked.
  No revision covers a renamed collation, or a reverted rename of an unread column without row level security.
  `tcp_user_timeout` may end a healthy copy that waits 10 s for a slow log.
