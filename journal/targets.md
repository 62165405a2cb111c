# Targets

"Released" is `540a432`; [its own page](targets-540a432.md) has the figures and the unfinished work that it came with. [bugs/](bugs/README.md) has each bug's file.

## Bugs

"Fixed" means that the bug's script holds, unadapted, and that a test covers it. All 58 scripts of LEAK, WRONG and PG hold on a development build of `f1d7914d`,
and the 6 of MEM on a release build of `274bb77e`. The others were run by the authors of the fixes.
The new tests of the engines' memory were not run against the unfixed code.

| Family | Fixed | Fixed, with a narrow remainder in the [known issues](../docs/known-issues.md) | Open |
| --- | --- | --- | --- |
| Leaks | LEAK1 to 5, 7 to 10, 12 to 15; U7, U20, U25, U27, N1101, N1102, E3 | LEAK6, LEAK11, U28, U29, E11 | |
| Wrong answers | WRONG1, 2, 4 to 11; U5, by its documentation | WRONG3, E6 | A16b, A17, N302, U10 |
| Memory | MEM1 to 6, J1 to J3, U37. U36 by its peak of 292 MiB, not in a cgroup. U24's cause, without a test of its own | U19, U38, U44, U45 | U35 |
| Source | PG2 to 7, 9, 10; U18, U40, U80 | PG1, PG8, PG11. N91, N22, K19, N874 and U21 cause no reset now, but still a copy | H23, H24, N151, U43, D2, D4 |
| Time limits | | | TIME1 to 10, U47 to U49, and the others of speed and recovery: not begun |
| Tools | TOOL1 to 11, 15, 17, 18, 21, 25 | TOOL16 | TOOL12 to 14, 19, 20, 22 to 24 |

Given up: [U13](bugs/U13-old-client-gets-rewound.md), since no server can change what an old client does with an unknown code.

No expected failure shows the remainders of LEAK6, WRONG3, U28, E11, U19, U35, U45, PG1, PG8, PG11, T402, T408 and T601, nor T704's stall, T802 or T1001.

## Testers

Each was an independent model with its own checker. The first three tested the release's code, and the others the fixes.

| Part | Record | Fixed finds | Open finds |
| --- | --- | --- | --- |
| The core, under faults | 33M results, no wrong row | T1, T3, T5, T7 | T2, T4, T6 |
| Connectors and clients | 711,000 results on PostgreSQL 15 and 18, no wrong row | T101 to T106 | |
| The operator's tools | 354,000 results | T201, T202, T204 | T203 |
| The fixes of clients and confirmations | | T301 to T304 | T305 |
| The fixes of access: reading hidden rows | | T404 to T407, T409. With remainders: T401 to T403, T408 | |
| The fixes of the source's waits and copies | 200,000 results | T501 to T504 | |
| The fixes of memory | 42,000 results, no wrong row | T602 to T604. With a remainder: T601 | |
| The second fixes of guards and clients | 240 comparisons of `check`; 38,450 results | T701, T703. With a remainder: T702 | T704, T705 |
| The fixes of locks, leases and T5 | 4,200 commits on PostgreSQL 15 and 18; 6,573 commits under clean stops, none lost | T801 | T802, a variant of H20 |
| The last fixes of access, for 5 minutes | 160 comparisons of `check` | With remainders: T901, T902 | **T903, a leak** |
| The fixes of T601 to T604, for 10 minutes | 54,000 results, no wrong row | T1002 | T1001 |

No tester has tried the fixes of T501 to T503, T801, T901, T902 and T1002.

Changed tests, and who checked them:

- The new overload test had its 10 s raised to 70 s after a failure on starved CPUs. A tester judged its replacement weaker too, so it has the 10 s again.
- The mock engine's change is as strict, by the tester of the clients. The test of unreadable values had become weaker, and is strict again.
- `check_copied` no longer expects a reset, but asserts nothing about resets either. The checker of recorded histories does: it now accepts no reset after a copy.

The 189 new Rust tests were repeated only twice, on a loaded machine. One failed by T902, and one because its binary was rebuilt during the run.
CI failed on `1f017626`, in a run whose PostgreSQL tests took 343 s instead of 152 s. `keep_the_proof_of_an_interrupted_reload` could not connect to its database for 10 s, and
`report_a_lost_commit_of_an_unpublished_table_as_rewound` got `outcome_unknown` for a commit just after a restart on a restored database. **Neither cause is confirmed, and the second may be a race in the source.**
The real-time tests now run one per two cores, with unchanged limits. The whole CI has not run since.
Two lease tests once timed out while 28 clusters started at once, so they now start four at a time.

## Figures

Speed and recovery are not begun, so every target of those has the release's figure: see [where the time goes](full-size.md).

| Figure | Required | Released | Now | Verdict | Commit |
| --- | --- | --- | --- | --- | --- |
| Engine cores | 0.75x | 2.70, 2.60, 2.58 | 2.67, 2.56, 2.70 | **Missed** | `7cc6d5b7` |
| `open_tabs_s` | 0.5x | 18.5, 18.4, 17.2 | 19.0, 17.9, 19.1 | **Missed** | `7cc6d5b7` |
| Delivery p99, ms | 0.7x, at scale 1 | 8.3, 6.7, 6.9 | 7.6, 6.1, 6.6 | **Missed** | `7cc6d5b7` |
| `service_cores` | | 6.23, 5.93, 5.88 | 6.16, 5.88, 6.20 | | `7cc6d5b7` |
| Memory, GiB | | 13.1, 13.0, 13.0 | 13.0, 13.1, 13.0 | | `7cc6d5b7` |

These are three alternating pairs on an idle machine with 32 cores. No result was wrong. The differences are within the noise, as they were for `512da8ad` with seed 7101.

```sh
scripts/measure_targets.py BINARY peak --seed 7102 --scale-factor 0.4 --duration 20
```

## What the fixes cost

The pairs above show no cost at the peak, with the simulated primary. All other figures here are single runs on a loaded machine.

| Fix | Cost |
| --- | --- |
| Plans and names | Protocol 13. `finalize-upgrade` resets, once, every query that uses a view, function or policy. Some queries and schema files are [now refused](../CHANGELOG.md#now-refused) |
| [Proven intervals](proven-intervals.md) | The check before a batch takes 3.4 instead of 2.2 ms with 24 dependencies. With row level security, an `ALTER` or `GRANT` makes a query wait until the source has caught up, and continuous DDL can starve a lagging one |
| Errors | They show no values. The engine's log has them |
| U27 | A query with policies gets no first result after 30 s without replication |
| Clients | A change of claims resumes all of a tab's subscriptions. A busy Python subscription sends up to 4 `describe` requests per second |
| [Admission](memory-admission.md) | A resume can end with `unavailable`. Small engines keep less history during an import, and rebuild their pages more often |
| [Leases](postgres-leases.md) | A pause of 10 s repeats a running snapshot or copy. With 2,000 partitions a commit waits up to 0.7 s, instead of 0.1 s, for its catalog check |
| T601 to T604 | While memory is short, one tenant's large views run one at a time, and a lane's updates wait while it is rebuilt. Not measured |
| T401, T402 | With a subscriber role, a migration file with a `SELECT *` view before an `ADD COLUMN` is refused |

## Unfinished

- **Access.** The remainders above, first [T903](bugs/T903-negated-and-computed-tests.md): the guard checker needs one rule instead of further forms. T901 and T902 are regressions.
- **Memory.** U36's command has not run in a cgroup. [Two runs of 30 minutes](growth.md) did not level off: resumed tabs do not return to their gateway, so views grow by about 4% per reconnect, and the log servers' resident memory showed no plateau.
- **Source.** H23, H24 and N151. The earlier PostgreSQL scripts and `deployment_cases.py` have not all run on versions 15 and 18. No recorded history has partitions, lossy failovers and deploys together.
- **Leads without a test.** `COLLATE name` in a function's body is resolved on the source's path, without `USAGE`. `EXECUTE` that is revoked on a built-in function is not checked.
  The Python client has no timeout for its token function. No revision covers a renamed collation, or a reverted rename of an unread column without row level security.
  `tcp_user_timeout` may end a healthy copy that waits 10 s for a slow log. With a multi-host URL, a full new primary may send the source back to the former one.
