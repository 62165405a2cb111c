# Targets

"Released" is `540a432`; [its own page](targets-540a432.md) has the figures and the unfinished work that it came with. [bugs/](bugs/README.md) has each bug's file.

## Bugs

"Fixed" means that the bug's script holds, and that a test covers it. [The last runs of the scripts](#the-scripts) are below. The new tests of the engines' memory, of T1501 and of T2203 were not run against the unfixed code.
The testers' finds are in the next section.

| Family | Fixed | Fixed, with a narrow remainder in the [known issues](../docs/known-issues.md) | Open |
| --- | --- | --- | --- |
| Leaks | LEAK1 to 5, 7 to 15; U7, U20, U25, U27, N1101, N1102, E3; T3001, T3002, T3101, T3301 | LEAK6, U28, U29, E11 | |
| Wrong answers | WRONG1 to 11; E6, N1410, T1704, T3003, T3501; U5, by its documentation | | A16b and N302, which each have one design left that nobody has tried |
| Memory | MEM1 to 6, J1 to J3, U35, U36, U37, U44, U45. U24's cause, without a test of its own | U19, U38 | |
| Source | PG2 to 10, PG13; H23, N151, U18, U40, U43, U80, D2 | PG1, PG11, H24. N91, N22, K19, N874 and U21 cause no reset now, but still a copy | PG12, D4, N25, N562, T3102 to T3104 |
| Time limits | TIME2, 4 to 6, 8, 9; U49, U50, U56, N200, N831, T3302, T3303 | TIME1, TIME3, O1, N522, N761, N852 | Improved, but beyond their limits: TIME7, TIME10, U47, U48. Not attempted: C5, Q, U55, N471, N920, K7, S12. TIME11 shows only in the simulation; a cap on moves did not fix it |
| The log's disks | N811, N942, N943, L15, L16 | N103, before `finalize-upgrade` | N102 |
| Tools | TOOL1 to 26, T3004; [the contradictions](contradictions.md) | U22: a claim that no query reads | O17, N941 |
| Weakened checks | F1, U62, U68, U69, U72, U73, U79 | U61: see below | |

Given up, each with its argument: [U10](bugs/U10-combining-marks-under-icu.md), [A17](bugs/A17-restore-lowers-versions.md), [U13](bugs/U13-old-client-gets-rewound.md) and [H20](bugs/H20-restart-while-a-voter-is-down.md).

U47 has no expected failure. TIME3 shares that of T2002, and U55's shows only the tenant's own delay. `scripts/find-planted-bugs` found all 29 at `4ea3c34a`, once the patch of `commit-on-some-shards` also
removed the leader's own check, which had masked it. Two patches were ported after that run.

## Testers

Each was an independent model with its own checker. The first three tested the release's code, and the others the fixes.

| Part | Record | Fixed finds | Open finds |
| --- | --- | --- | --- |
| The core, under faults | 33M results, no wrong row | T1, T3, T5 to T7. With remainders: T2, T4 | |
| Connectors and clients | 711,000 results on PostgreSQL 15 and 18, no wrong row | T101 to T106 | |
| The operator's tools | 354,000 results | T201 to T204 | |
| The fixes of clients and confirmations | | T301 to T304. With a remainder: T305 | |
| The fixes of access: reading hidden rows | | T401 to T409 | |
| The fixes of the source's waits and copies | 200,000 results | T501 to T504 | |
| The fixes of memory | 42,000 results, no wrong row | T602 to T604. With a remainder: T601 | |
| The second fixes of guards and clients | 240 comparisons of `check`; 38,450 results | T701 to T705 | |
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
| The log's merges and repairs, and readers | 11,900 versions, no lost commit | T2101. With a remainder: T2102 | |
| Restarts of engines, handshakes and returns | 139,000 results, no wrong row | T2201 to T2203 | |
| Old rewinds, and deploys that wait for engines | 552,000 results, no wrong row | With remainders: T2402, T2403 | T2401 |
| Hedged fetches, paced deltas and rejections | 132,000 results, and **one removed row** | T2501, T2502 | |
| The core at `2514a992`, against the list of promises: 36 covered and 9 in part | 1.1M results, no wrong row, and **two ways to remove a row** | T2602, T2604, T2605. With a remainder: T2603 | T2601 |
| The clients and PostgreSQL, at `2514a992` | 159,000 results, **two leaks and a false confirmation** | T2702 to T2705. With a remainder: T2701 | |
| The operator's tools and the upgrade, at `2514a992` | 1.09M results, and **two kinds of wrong rows** beside the release | T2801, T2802 | |
| The fixes of access, confirmations and rejections | 15,420 comparisons of policies; 1,652 calls of clients; 1,109 pipelines | T3401, T3405. With remainders: the leak T3403, and T3404 | T3402 |
| The fixes of engines, gateways and readers | 1.08M results, no wrong row | T3601 | |
| The fixes of the source and the upgrade | 142,000 results, no wrong row | With a remainder: T3701 | T3702 |
| The last check of the promises, at `dd01c082`, with both upstreams and real clients: B1 to B10 and about 55 of the others, some in part | 549,000 results, no wrong row of a query and no lost commit | | T3801 |
| One of its leads, for 3 minutes | | | T3802, a missing row of `livejoin.mutations` |

T1101, T1201, T1202, T1301, T1401, T2001, T2102, T2201, T2202, T2303, T2403, T2501, T2502, T2605, T2703, T2704, T3303, T3401, T3402, T3404, T3405, T3501, T3701 and parts of T1103, T1104 and T1801 were regressions of unreleased changes.
No tester was aimed at the fixes of T501 to T503, T801, T1002, T1101, T1102, T1104, T1105, T1301, N1410 and T2705, at `76226b97`, or at T2102's on small disks.
Their authors reran the finders' scripts. Those of T2203, T3302 and T3303 were only part of general runs. The last checker of failovers passed only after its tester had exempted resubscriptions that follow an error.

Changed tests, and who checked them:

- The new overload test had its 10 s raised to 70 s after a failure on starved CPUs. A tester judged its replacement weaker too, so it has the 10 s again.
- The mock engine's change is as strict, by the tester of the clients. The test of unreadable values had become weaker, and is strict again.
- `check_copied` no longer expects a reset, but asserts nothing about resets either. The checker of recorded histories does: it now accepts no reset after a copy.
- **Two tests of the store's costs are looser,** by two testers: a poll may answer 150 reads instead of 50, within the earlier bytes, and neighboring keys share one request. [The reasons](store-reads.md).
- Testers read the other tests that the work on speed, guards, recovery and the source changed, and found them as strict, apart from assertions about deleted mechanisms.
- T1501's test had become weaker, and has deterministic successors again. Testers found TOOL12's replacement as strict, and the count of 2 adopted bases in `large_inputs.rs` right.
- A tester found the successors of six tests of the reader weaker. Restoring them showed T3303, and one case is now N852's expected failure. It found `restore_no_revoked_access_during_the_reload_from_a_clone` looser in two ways, which are corrected.
- **E11's expected failure is narrower** than its earlier test: it checks the finalization, and no longer the start.
- **The lease tests run one at a time,** and the recorder of the PostgreSQL tests repeats a first handshake that timed out. No assertion or limit changed, but a tester calls this slightly weaker.
- A second tester found two more of the reader's tests weaker. Their missing cases are now expected failures of N852. The expected failure of U29 is narrower, as is its bug.
- **WRONG1's script is adapted.** It waits for a reset with the reason `query_changed`. The log now rewinds past the lost commit there, so the reason is `rewind`, and the unchanged script times out.
  A copy that waits for `rewind` holds, and a tester found it as strict. One that accepts both reasons fails on the release.

CI refused `2514a992`, on a host of half the usual speed: `reload_the_other_tables_after_the_slot_was_advanced_while_one_is_locked` and `apply_large_transactions_and_truncations_whole_without_a_copy` failed, without their output.
By their positions, both timed out after they had started beside the lease tests, which then ran 73 clusters at once. **That cause is inferred.** In 170 repetitions under contention and random pauses, the only failure was such a timeout, of the recorder's
first handshake. The real-time tests now run one per three cores.

A failure of `report_a_lost_commit_of_an_unpublished_table_as_rewound` on a contended host was [a race in `up`](bugs/Q-ready-without-an-active-writer.md), which is fixed.
On that host, `keep_the_proof_of_an_interrupted_reload` once could not connect to its database for 10 s.

`keep_guarantees_during_process_faults` once acknowledged commits 13 s after a fault, instead of 10. Another process was filling the disk then, and the nodes' logs show gaps of 1 to 3 s around their writes.

## Figures

At [full size](full-size-verification.md), each figure is of one run of `2514a992`; that entry has the commands. No result of 4.6 billion was wrong. **Later fixes have not run at full size.**
The hosts took less CPU time than in the release's run. The figures in parentheses are the release's on the same machines.

| Figure | Required | Released | Now | Verdict |
| --- | --- | --- | --- | --- |
| Engine CPU time per view | 170 µs | 500 µs (403) | 358 µs | **Missed** |
| Opening 2M subscriptions | 12 s | 34 s (27) | 22 s | **Missed** |
| All engines restart | 10 s | 54 s | 23 s | **Missed** |
| Ten times the churn: delivery; first result | 2 s; 10 s | 3.2 s; 19 s | 0.56 s; 3.8 s | Met |
| Three times the commits | Report; the goal is 2 s | 3.2 s | 3.2 s; 0.58 and 7.9 s in earlier runs | Reported |
| A rewind; a failover of 2 s | 2 s | 7.2 s; 4.4 s | 0.27 s; 0.31 s | Met |
| A deploy reads a further column | 2 s | 25 s | 0.55 s | Met |
| A zone is cut off: its tabs; new tabs | 10 s; 10 s | 11.7 s; 33 s | 6.0 s; 7.1 s. Commits waited 2.5 s, instead of 1.7 | Met |
| The upgrade from the release: delivery; duration | 2 s; 30 minutes | 2.8 s; unfinished | 1.0 s; 36 minutes | Met; **missed** |
| A cold start | 60 s | 121 s | 107 s | **Missed** |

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
| The highest commit rate of two engines | That of `0a24ba4` | Below it | Both hold 96,000 commits/s, where the slowest delivery takes 0.40 to 0.64 s against 0.14 to 0.24. Neither limit was reached | **Not shown** | [Standbys](standby-partitions.md#the-highest-commit-rate) |
| A PostgreSQL backlog across a veth pair: boards; normalized | Report; the goal is 60,000; 50,000 | 16,500 to 25,000; 14,100 to 15,500 | 51,000 to 53,000; 33,800 to 34,700 | Reported | [The walsender](walsender-queue.md) |

### Promised time limits

These are runs on one otherwise idle machine of 32 cores, with three seeds. The host took much CPU time in those marked †.

| Scenario | Required | Released | Now | Verdict |
| --- | --- | --- | --- | --- |
| `pause-busy-engine --duration 40`: its tabs; the others | 6 s; 2 s | 1.8, 4.7†, 7.4 s; 1.8, 0.9†, 2.8 s | 1.4, 2.0, 1.0† s; 0.37, 0.25, 0.21† s, at `a4137640` | Met |
| `commit-surge --duration 65`: current again | 10 s | 11.6 s | 2.6, 4.6, 12.7† s, at `a4137640` | Met in two of three |
| `freeze-zone`†: its tabs; new tabs | 10 s; 10 s | 6.0, 7.7, 8.0 s; 14.5, 13.8, 14.0 s, beside two other scenarios | 4.7, 4.6, 4.5 s; 5.5, 5.5, 5.4 s, at `b44c756e`, as are the following | Met |
| `freeze-1-of-3`† | 1 s | 0.6 to 0.8 s | 0.57, 0.63, 0.55 s | Met |
| A rewind; a failover of 2 s, at scale 0.25† | 2 s | Not run | 0.08, 0.04, 0.38 s; 0.09, 0.10, 0.14 s | Met |
| A further column at scale 0.25†: unchanged queries, from a commit's arrival | 2 s | Not run | **3.3,** 1.2, 0.9 s. From the acknowledgement, at most 0.51 s | Met in two of three |
| `rolling-restart`, from a commit's arrival | 2 s | | 0.13, 0.14, 0.14 s, at `927ddd30` | Met |
| `freeze-1-of-16 --duration 40`† | 1 s | 0.82 s | 0.74, 0.75, 0.77 s, at `927ddd30`. From a commit's arrival 0.9, 2.2, 1.8 s, with 124, 3 and 20 unexplained disconnects | Met |
| The further column with PostgreSQL, at scale 0.05† | 2 s | 6 to 15 s | 0.17, 0.18, 0.18 s | Met |

[Benchmarks](../docs/benchmarks.md#failures-and-upgrades) has the commands.

## What the fixes cost

Three alternating pairs showed no cost of the fixes of access, memory and the source at the peak, with the simulated primary (`7cc6d5b7`). Most other figures here are single runs on a loaded machine.

| Fix | Cost |
| --- | --- |
| The fixes of recovery, tools and the source, together | None at `peak` with scale 0.4, in three alternating pairs of `e8f9d4ea` and `a4137640`: 6.8 and 6.6 cores, a p99 of 5.6 ms in both, and 9.8 and 9.2 ms for acknowledgements. Opening took 8.9 and 9.4 s, within the spread |
| The last fixes, together | None that shows at `peak` with scale 0.4, in three alternating pairs of `2514a992` and `927ddd30`: 8.1 and 7.2 cores, a p99 of 6.1 and 5.7 ms, and 10.0 and 10.4 s to open the tabs. Single runs differ by more |
| [Further columns](further-columns.md) | A deploy waits for the slowest engine's load, and answers 1 to 2 s later |
| [U49](bugs/U49-rolling-restart-moves-partitions.md), T6 | A removed engine's partitions have one replica for 30 s longer. An engine is ready at least 3 s later, and a last gateway stops 2 s later |
| [Incremental merges](incremental-merges.md) | Log format 5. Under overwrites of one large stream, commit p99 rose from 41 to 79 ms on a shared machine, with overlapping ranges |
| [Hedged fetches](hedged-fetches.md), [handshakes](bugs/U50-serial-handshakes.md) and [returns](bugs/U44-tabs-stay-away-from-home.md) | A slow resume can be evaluated twice. A slow handshake takes up to four sockets. Returns add up to a third to the churn |
| N831, N852, T4 | Samples take about 3% of a saturated link. A view that saturates its gateway's link waits up to 40% longer |
| T1802, T2301, T2302 | After a failover of PostgreSQL that loses commits, every tab keeps its rows as `stale` until the snapshot ends, and gets its reset only then. A URL with several hosts never returns to an earlier timeline |
| T2701 | A token for which a part of a policy fails gets an error, also where PostgreSQL skips that part (T3404). Its CPU time was not measured |
| LEAK6's role attributes | T3402: 100 new tables in any database suspend queries with policies for 0.15 s |
| T3101, T3301 | A URL with several hosts never moves to another server with the same timeline id. A restored backup serves nothing until its reload ends |
| T2801, T2802, LEAK11 | Queries that the two releases bind differently are refused until the finalization, which can need a deploy first. 340 lines of the release's check of guards stay until protocol 12 goes |
| T2704 | On a stale connection, `mutate` and `waitForVersion` wait for the next update. The release's client has no such wait |
| T2603, T2203, T2605 | Up to 16 replaced inputs keep their files for 330 s. Views and tabs can return a minute later |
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

## The scripts

These ran together on one machine, on an optimized build without LTO of `dd01c082`. Later commits change only tests and documents.

| Scripts | Result |
| --- | --- |
| `limits/run.py`, with both other binaries | 88 of 89 hold. WRONG1 holds only as the adapted copy above |
| `run.py` | 120 of 120 hold. On `2514a992`, under a higher load, H15 once failed to set itself up, and H36's deploy once exceeded its 10 s per attempt |
| `cases/run`; `wrong_answers.py`; `released_data.py` | 53 of 53; 29 of 29; holds |
| `deployment_cases.py` | 27 of 28 hold. D4 is open |
| The two histories of `limits/core`, seeds 9411 to 9413 | All six hold |
| `history/random_history.py`, the same seeds | Two hold. **Seed 9412 reported one transaction as valid but rejected,** and nothing else |

That record was not kept. Six shorter runs of its seed, and five with frequent rewinds, did not repeat it. **Its cause is not confirmed.** It fits a [stored rejection](bugs/T1-resent-rejection-commits-late.md), which that checker does not model:
a rewind discards a pipelined transaction, its successor is rejected, both answers are lost, and the resend commits the first and repeats the rejection. The checker found no missing commit and no wrong result in that run.

## Unfinished

- **Speed.** [What stands in the way](full-size-after-speed.md#what-stands-in-the-way). Many changes were measured only together, or only on a shared machine, as their entries say. The normalized schema's views open no faster.
- **Access.** The remainders of T2701, LEAK6, U28, U29 and E11. A query's joins and optional claims still have rules of their own, beside [the proof of guards](guard-proofs.md). `EXECUTE` is not checked for operators and casts.
- **Memory.** [U36](bugs/U36-small-engines-exceed-budget.md)'s command passes in cgroups on an idle machine, but its engines write ten times the bytes of its import.
  In [a run of 52 minutes](growth.md), the engines' allocations and the log servers' resident memory still grew by 1% per cycle, so a leak is not excluded. One of two runs with 64 MiB engines failed with 18 resets of lagging tabs across table rewrites.
- **Source.** 27 of the 28 deployment cases hold on PostgreSQL 15, and 24 on 18. D4 fails; the others lack an extension, or assume version 15. Five of six runs of `scripts/postgres_history` hold, and the sixth showed T3103.
  The scenarios `postgres` and `postgres-failover` have run only at scale 0.03.
- **Recovery.** A crashed engine's views without a standby are rebuilt, which is CPU time (TIME10, C5). A deploy's changed views all open at once: unchanged queries then took 2.4 to 3.0 s on a shared machine.
  A log server is rebuilt one file at a time, which exceeded a simulation's limit in one seed.
- **Tools.** The guide's `docker`, `kubectl` and `systemctl` commands cannot run on the test machine. The command lines inside their files have run.
- **Leads without a test.** Engines that were cut off for 90 s at full size loaded all their inputs again, for 75 s; [that run](full-size-verification.md#observations) has more. With damaged files of an engine, resumes twice stayed unanswered for over 12 s on an overloaded machine.
  If both engines crash just after a deploy has reloaded a table, 3 of 25 rounds took 7 s. Each hedge that wins restarts the other resumes of its view. A burst of medium deltas over 20,000 views caused 5,293 fetches.
  One of five log servers with an old disk once kept exiting with a full disk. A finished backup may hold the horizon for 30 s. With ICU collations, revoking `lower` from the source's role stalls all queries.
  One DNS name with the addresses of two primaries counts as one host. A source that is killed just after a reload causes a second reset.
