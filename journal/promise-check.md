# Checking the guarantees from outside

## Problem

Each role has its own fault tests, and the benchmark checks results with a model of its own. All of them were written
together with the code, and ran on one machine, where nothing is partitioned and no unsynced write is lost. The guarantees in
[docs/reference/guarantees.md](../docs/reference/guarantees.md) needed a check that shares none of their assumptions.

## Partitions, lossy failovers and deploys on PostgreSQL

No record had these together. `scripts/postgres_history` now has them, and its author also wrote the source's fixes. Each node has a group id, by which nftables cuts it off in a private network namespace.
A lossy failover promotes a standby that was stopped seconds earlier. The model first reads the lost commits from the old primary, so each version is compared with its own branch of the history.

| PostgreSQL; seed | Partitions; lossy failovers; applied deploys | Commits; lost ones | Results | Violations | Altered records detected |
| --- | --- | --- | --- | --- | --- |
| 15; 3, before the wait of guarded queries after a rewind | 6; 1; 5 | 11,404; 394 | 66,180 | 0 | 7 of 7 |
| 18; 4, at `a1709edb` | 8; 4; 5 | 8,707; 548 | 51,157 | 0 | 10 of 10 |
| 15; 5, at `a1709edb` | 8; 4; 5 | 8,806; 719 | 51,660 | 0 | 10 of 10 |
| 15; 3101, at `2514a992` | 5; 3; 4 | 8,986; 461 | 27,095 | 0 | 9 of 9 |
| 18; 3102, at `2514a992` | 4; 2; 2 | 8,826; 655 | 24,542 | **5 marks were 32 ms late:** [T3103](bugs/T3103-periodic-check-marks-late.md). No wrong row | 8 of 8 |
| 15; 3102, at `af477037` | 7; 3; 6 | 10,652; 458 | 58,820 | 0 | 9 of 9 |
| 18; 3101, at `af477037` | 6; 3; 6 | 11,075; 774 | 60,375 | 0 | 9 of 9 |
| 15; 3103, at `af477037` | 5; 3; 6 | 10,313; 567 | 49,197 | 0 | 9 of 9 |
| 18; 3103, at `af477037` | 8; 3; 5 | 11,588; 257 | 48,692 | 0 | 9 of 9 |

The last six runs follow the fix of T2301, and needed no change of the checker. Each had `--duration 120 --faults partition:log partition:primary partition:engine partition:gateway lossy_failover lossy_failover kill:primary`.
The machine was shared. Nearly every commit was within 10 s of some event, so these runs show exactness and staleness well, and the delivery limit poorly.
The first run failed two new checks for `livejoin.mutations`. Both were wrong: that query reads no copied table, so it needs no reset at a snapshot, and it has the forks in its text, so both resets of a reload are `query_changed`.

The checks that had been weakened (U62, U68):

| Check | Now |
| --- | --- |
| Old rows are marked after 2.5 s | 2 s, plus only the measured stalls of the recorder's own event loop |
| A paused gateway excuses every tab | Only its own tabs, and only for their silence timeout |
| A failover is skipped if its slot is not synchronized when the writes end | The writes continue until it has happened |
| Any earlier policy, reload or large transaction excuses any number of resets | Each reload allows one per reason, and each policy one of its own queries |
| A view is evaluated only while it is subscribed; a reverted change needs no update | Kept: nothing was observed outside that interval, and equal rows cause no message |

## The check of the release after `0a24ba4`

A model that wrote none of the service did this check. [The later sections](#design) have the earlier ones. All runs used development builds, on a machine that other work
shared, so they show exactness well and time limits poorly.

### A record on PostgreSQL

`livejoin-history` and the outside `random_history.py` drive only the simulated primary, in JSON. `livejoin bench` runs on PostgreSQL, but its transactions are small, and it has no policy.
So [`scripts/postgres_history`](../scripts/postgres_history) is new. Three oracles were considered, and only the last was built:

| Oracle | Outcome |
| --- | --- |
| Serialize the writers, and query after each commit | No large transaction would be open beside small ones |
| An audit table that triggers fill | It has no order of commits, and the triggers change what PostgreSQL streams |
| A second slot with `test_decoding`, replayed in a model | Each commit has its end LSN, which is livejoin's position. The slot survives a failover. At the end, the model's results are compared with PostgreSQL's own, under `SET ROLE` |

Its tabs decode the compact protocol from the documentation alone. A transaction with DDL also writes a row that tells the model about it, so a changed policy or a rewritten column is checked at its exact commit.

### The final runs

All ran at `1b670966`. A first attempt at `7bdd143c` was stopped after five minutes without a failure, because `b0c503a1` then fixed a gateway that a subscription to `livejoin.mutations` stopped. None of these
records had that query, so they would have missed that bug. The PostgreSQL record now subscribes to it. The other build of the upgrades is that commit with [`next-release.patch`](../experiments/next-release.patch).

| Run | Upstream; client protocol | Faults | Results compared | Outcome |
| --- | --- | --- | ---: | --- |
| R: `random_history.py --duration 120`, seeds 9411 to 9413 | Simulated; JSON | 83 kills, pauses, partitions, and old or empty disks; 47 rewinds and failovers; 16 deploys. Seed 9412 mostly hits engines | 458,659 | Holds |
| H1: `run_fault_schedule.py`, `random.txt` | Simulated; JSON, beside the benchmark's compact tabs | 36, with power losses and one-way partitions; 22 forks | 740,686, and 696,708 | Passed. Slowest healthy delivery 0.46 s |
| H2: the same, `fixed.txt` | The same | 17, with a cold start, a full disk, shifted clocks and destroyed machines; 56 forks | 2,972,311, and 1,747,135 | Passed. Slowest healthy delivery 0.56 s |
| B1: `bench --scale 0.02 --zones 3`, 40,000 subscriptions | Simulated; JSON | A paused engine, a rewind, a failover, and one kill of each role | 1.8M | Passed. Slowest 1.04 s, after the gateway's kill; 0.55 s for the paused engine |
| B2: the same | Simulated; compact | An upgrade of all 11 nodes, its finalization, and a zone paused for 6 s | 2.4M | Passed, with no reset. Slowest 0.18 s in the upgrade, 0.61 s at the finalization, and 6.2 s for the zone |
| B3: the same | PostgreSQL 18; compact | An upgrade, and during it a failover, a paused engine and a killed source | 2.1M | Passed, with no reset. Slowest 2.7 s from a commit's arrival, at the failover. The upgrade took 84 s, so the finalization came at the end of the load |
| P1: `postgres_history`, seed 21 | PostgreSQL 18; both | 13: paused engines and a log server, killed and stopped nodes | 178,150 | Passed, with no reset. Slowest 1.04 s, after a source's kill; 0.43 s for a paused engine |
| P2: seed 22 | The same | 12, beside 17 large transactions and 13 migrations | 75,725 | Passed. Slowest 19.6 s, marked as stale |
| P3: seed 23 | The same | An upgrade of all nodes, and then 4 failovers and 2 kills, beside 8 migrations. Only 2 of 10 large transactions finished | 95,304 | Passed, with no reload. Slowest 0.81 s in the upgrade alone, and 5.5 s in all |
| P4: seed 24, engines with `--memory-bytes-max=64MiB` | The same | 2 reloads, a crash of PostgreSQL and 4 killed sources, beside 10 large transactions | 19,437 | **Failed**, with no wrong result; see below |

In P4, the engines were at their memory budget, whose pool is 26 MiB, and refused 572 subscriptions with `unavailable`. One resume got an `expired` reset, which is a known gap. And **two tabs with 10
subscriptions were still waiting after 130 s,** mostly without writes, when the run ended. They were marked as stale and got no error. That fits the rule that a resume waits for memory, but nothing ends that wait while other tabs keep their
views, and a tab without suspension waits as a whole. The cause was not confirmed, and the run was not repeated.

| Promise of [the guarantees](../docs/reference/guarantees.md) | Checked by | Result |
| --- | --- | --- |
| A result at version v is the query as of commit v; transactions are whole | Every run, against three independent models and the benchmark's. A connection's subscriptions are compared at each of its versions | No wrong result |
| Versions increase; a resume has no gap and no duplicate | R, H, P: the order of versions, and every insert, update and delete against the rows held. P had 8,629 resumes | Holds |
| A commit arrives within 2 s on healthy nodes, also if other inputs are idle | R, H, B; P1, whose board joins a table that is never written | Holds, at a fiftieth of the peak or less |
| Faults only delay; a rewind is an explicit reset; a crash causes none | R, H, B1: each reset needs a cause, and each discarded commit a reset | Holds. P allows `query_changed` after a policy's change, a rewrite, a reload or a large transaction |
| Acknowledged commits are durable, and a retry commits nothing | R and H: receipts, repeated keys, and a request for every fork | Holds |
| Guards and row level security hold at every version | R, H; P with changing memberships and policies | No row reached a wrong client |
| You can read your writes | R, H: `sync`, `minimum_version` and `rewound`. P: 1,227 mutation ids against their commits' LSNs | Holds |
| Old rows are marked | P: rows that are over 2.5 s behind need `stale`, `suspended` or a disconnect, unless the gateway is paused | Holds |
| A failure is as small as its cause | R: every error and reset needs a cause. The outside cases below | Holds |
| Frontiers follow evidence; no message below one is dropped | R, P: the counters of violations and broken chains are 0. Idle inputs as above | Only their effects are visible from outside |
| Commits continue, and results catch up without an operator | R, H, B, P | Holds, except in P4 |
| A rolling restart or upgrade causes no reset | B2, B3, P3 | Holds |

| Outside cases | Result |
| --- | --- |
| `run.py`, [adapted](targets-540a432.md#exact) | 120 of 120 hold |
| `wrong_answers.py`, unchanged | 29 of 29 |
| `cases/run`, unchanged | 53 of 53 on 8 cores. An earlier run at `169603c`, on 3 cores that other work shared, had three timeouts: `large_transaction`, `metadata_migrations` and `many_tables_cold_start` |
| `deployment_cases.py`, unchanged | 26 of 28. `pg_upgrade_with_slot` is the open [D4](bugs/D2-restore-beside-a-source.md). `pg_upgrade` fails in the restore of the schema, as that script predicts for 15.20 and 18.6 even without livejoin |
| `released_data.py`, and the stored data and old clients below | All pass, from both releases |

**Not checked:**

- Anything above 40,000 subscriptions, on separate machines, or with a release build.
- That the state for a lagging input is shared and compacted, and that idle inputs are cheap. No client sees either.
- On PostgreSQL: partitions of the network, a failover that loses commits (only the outside cases have one), and deploys.
- Tokens that are 5 minutes old, a rollback, routes, server-sent events, and the current TypeScript and Python clients under faults. The rows of `livejoin.mutations` are only checked to be empty.
- The new checker has not been run against a planted bug of the service.

### The mechanisms that had no independent test

These runs were at `67f678b` and `8fca519`, on PostgreSQL 18, for 60 to 110 s each. None had a wrong result at any version.

| Mechanism | What ran beside the small commits |
| --- | --- |
| Large transactions | 134, of 17 kinds, some of them aborted by a fault: nested and rolled-back savepoints, moves between partitions, changed keys, moves of parents, a routing with referrers, `TRUNCATE`, two at once. Thresholds of 40 kB to 64 MiB. Sources were killed and paused, PostgreSQL crashed, and one run streamed every transaction |
| The parallel copy | Every first snapshot, and 6 reloads after a dropped slot, of a table with 120,000 or 180,000 rows |
| Failover on a synchronized slot | 2 promotions, one during a table's copy. Neither caused a reload |
| The budget of catalog checks | 15 changes of a policy and 10 rewrites of a column |
| Shedding and admission | Engines with 64 MiB that ran for 2% of the time: 261 dropped standbys, and 29 subscriptions refused with `unavailable` |
| `bytea` | As a key, an order, a parameter and a value in TOAST, under a policy |
| Declared filters | Random trees of `and`, `or`, `not`, conditions and NULL comparisons, with up to two order fields |

| Find | State |
| --- | --- |
| With a policy that has a subquery, or a view, a snapshot discarded the other tables, and copied them again beside the stream. Reading such a definition locks the tables that it names, and `check_copied_tables` took those locks for a copy of the wrong table | Fixed with a savepoint. `keep_the_snapshot_of_every_table_although_reading_a_policy_or_a_view_locks_others` counted 4 copies instead of 1 without it |
| A source that was behind received large transactions faster than it applied them, since only the first commit of a batch carried a slice. Subscriptions waited 114 s, until the writes stopped | Fixed in `101b3bc`. The same command then had 10.5 s, on a less busy machine |
| A source that fails during the slices copies the table, which resets its subscriptions, although "a crash causes no reset" | Now a known gap of the guarantees |
| The new checker reported old rows without `stale` once | It had counted a change that a later commit reverted, for which no update is due. It now counts from the last change that still holds |

### Stored data and old clients

Binaries of `76a3214` and `0a24ba4` wrote each case, once with a clean stop and once with SIGKILL to all nodes.

| Case | Checked | Result |
| --- | --- | --- |
| A log with 29,000 result rows of ten types, deletes, moves and a rewind | Every row, before and after a deploy and a second restart; a retried idempotency key gets its first version | Whole |
| A backup of that log | Restored on three empty log servers: every row, the key, and a further commit | Whole |
| A PostgreSQL checkpoint, with commits just before the stop and while no source ran | 40 subscriptions that resume across the upgrade equal PostgreSQL | Continued with no reload or copy, and one `query_changed` reset each, as the changelog says |
| The README's tutorial of `0a24ba4`, with its client, in Chromium | Its commands as printed, on other ports; `tsc`; the page changes after the commit | Works with no change |
| That client's `cluster.test.ts` | | 8 of 8 pass |

`RELEASED_VERSION` is now 12. A candidate that is withdrawn only needs that number lowered, whereas a release without it would let `scripts/update-goldens` overwrite its formats unnoticed.

### A changed test

`21af2a7` paced the commits of `free_a_few_large_values_that_updates_have_cleared`. It is as strict as before: the decision that it tests, `is_merge_due`, depends on no clock. With
`may_have_shrunk` planted as false, the paced test still fails, with 11.4 MB against its limit of 5 MiB.

## Design

These choices are reasoning; no alternative was built.

- **Record first, judge later.** The recorder keeps no rows. A failed run can be examined, and checked again after a fix
  of the checker, without repeating the faults. A 255 s run has 93,000 commits; a 20 s run is 30 MB and is checked in 2 s.
- **SQLite runs the application's own query text** for every subscribed view after each commit to its inputs. Every check
  is then a lookup in that view's list of results: exactness, the delivery deadline, and whether a reset was due.
- **Every transaction inserts a receipt.** Updates are blind writes, so that writers need not follow rewinds, but a later
  write would hide a lost one. The receipts that are read at the end do not.
- **Every fork must match a request.** Otherwise a log that lost commits could pass by calling the loss a rewind.
- **Half the tabs are passive.** A `sync` or a resubscription could deliver a change that would not have come.
- **A rewind is not a fault.** Its resets are held to 2 s, although the target for a rewind at peak is 10 s.

## Runs at 3% of peak

Eleven virtual machines: 3 log servers, 2 primaries, 3 engines and 2 gateways with 2 cores each, and one for the clients.
Development builds with debug assertions, and about 2 ms per round trip. The recorder ran 16 writers (about 400 commits/s)
and 100 tabs. Beside it, `livejoin bench --scale 0.02 --history-scale 0.1` added 1,200 commits/s and 40,000 subscriptions.
That is under 3% of the peak; [larger runs](#runs-at-a-quarter-of-peak) followed.

The **fixed schedule** (255 s) has, in order: each log server isolated in turn, and so the leader; a one-way partition from
two log servers to two engines and a primary; power loss on one log server, and then on all ten machines; a disk 87 s old;
a full disk; an engine and both primaries paused; clocks moved 20 minutes apart in both directions and back; a partition
with one node of each role in the minority; a log server destroyed and replaced. The **random schedule** (230 s, 70 s of
retention) draws 42 faults with 2 s between them, and adds a paused leader, crashed gateways and a lossy network. Rewinds
and failovers run throughout both.

| Run | Results verified | Forks | Outcome |
| --- | --- | --- | --- |
| No faults, 20 s | 206,226 | 5 | Passed |
| Fixed | 2,158,738 | 21 | **Failed**: 22 deliveries and a `sync` took more than 2 s (1). The benchmark reported 8 missing resets (2) |
| Fixed, after fixes 1 and 2 | 2,242,890 | 21 | Passed. Slowest healthy delivery 0.53 s; after a fault, results were current in 2.0 s and commits in 6.7 s |
| Random | 770,134 | 16 | **Failed**: no commit after 110 s (3), and false reports of wrong results (4) |
| Random, after fixes 3 and 4 | 1,728,909 | 31 | Passed. Slowest delivery 0.54 s while healthy, and 1.96 s during faults |

No run had a wrong result or a lost commit. Each repeat used the same schedule, seeds, workload and limits, on the
newest code. The fixed schedule has not been repeated since fix 3.

## Failures

### 1. Rewinds became slower as the log grew

| Time in the run | 14 s | 62 s | 153 s | 196 s | 231 s |
| --- | --- | --- | --- | --- | --- |
| Slowest reset, reloading from the log | 0.42 s | 0.84 s | 2.06 s | 3.81 s | 2.84 s |
| Slowest reset, undoing in memory | 0.13 s | 0.35 s | 0.54 s | 0.50 s | 0.51 s |

An engine dropped each input that a rewind touched, and loaded it again. That also dropped the input's history, so resumes
then read the same streams from the log once more. A load merges all retained parts of its stream, and the busiest streams,
which every rewind touches, have the most. Short benchmarks never built up enough parts to show it.

The history already holds the old row of each update, so the engine now undoes the discarded updates in place and keeps the
older ones. It still reloads an input that has outstanding parts, or whose history does not reach the fork. The views end
and are fetched again as before. Each row above is one run. The remaining 0.3 to 0.5 s were not profiled.

Rejected: counting a rewind as a fault with the 10 s limit. The run would have passed, and the cost would have remained.

### 2. The benchmark demanded a reset that was not due

Two rewinds came 2 s apart. A subscription's last verified result preceded the first; its next result was at an
unverifiable version between them. The benchmark compared that result with the first fork, which it had already passed.
It now considers only forks above the result's version. `compare_an_unverifiable_result_only_with_later_forks` reproduces
the message without the fix, and `require_a_reset_after_a_discarded_change` still passes.

### 3. A restored backup was used without being synced

A log server was restarted on a copy of its old directory, caught up, and 2 s later all three lost power. The server synced
only the files that it wrote, so its checkpoint and three restored data files came back empty. It refused to start, and by the
restart rule the other two waited for it. Commits would have resumed only after an operator emptied the directory.

A server now syncs every file when it opens its directory. Syncing after the copy in the test would have hidden the
failure, and an operator's `cp` does not sync either. No local test reproduces this: it needs a real loss of the page cache.

Two documented properties made one bad file a total outage: a corrupt checkpoint needed an operator even when peers held
everything, which was [fixed later](log-restart-rule.md#a-lost-checkpoint), and a restarted voter waits for both others.

### 4. The checker missed the last fork of a failed run

It took the forks from the newest status. In the failed run no status followed the last rewind, so it reported 8,522 wrong
results. It now also takes a fork from the answer to its request. The same history then showed only the outage.

## Open observations

- The benchmark counted about 60 and 11 disconnects in the fixed runs while no gateway had failed; the recorder's tabs,
  which send pings, had none. The guess is the benchmark's 30 s silence timeout after a stall. It was not confirmed.
- The random schedule has almost no healthy time, so it checks safety and the final recovery, not the 2 s limit.

## A second review

A reader who wrote neither the tests nor their changes compared every changed test with the baseline.

- **Fix 2 is as strict as before.** It skips only forks at or below the previous result's version, which cannot discard
  that version. After a verified result no such fork is in the range, so nothing changes. After an unverifiable one, a
  lower fork that was already passed could also hide a later one, so the check can now find more.
- **Fix 4 is as strict as before.** It adds only a fork that the primary acknowledged on a newer timeline, and
  `check_forks` still requires a request for exactly that fork. A later status replaces the list as it did.
- **The progress test had been weakened** from three engines to one. With three it failed again, at 650 against 619
  messages for a limit of 5%. The two runs did not differ in the stream count alone: teams were placed on other engines,
  tabs chose other gateways (717 against 651 messages), and an engine that started early followed every stream for 30 s
  (19% more bytes). The test now controls all three, and runs one engine with two gateways, and three engines with one.
  Its limits are unchanged, and the runs differ by at most 0.7%. A further reader confirmed that it is as strict.
- **The log's simulation had fewer long delays** after it moved to the shared network: 0.3% of messages instead of 0.5%,
  though of up to 150 ms instead of 80 ms. It now has 0.5% of up to 150 ms, and passes.
- The browser test suspends a tab with the debugger, since Chromium ignored the request to freeze it. It still waits for
  proof of the suspension. No other limit, timeout or seed was loosened.

`sync_every_file_when_opening_a_directory` now checks that the sync of fix 3 is requested. [fuzzing.md](fuzzing.md) has the
defects that the same review found.

## The fixed schedule at `43bb572`

After the speed work, the fixed schedule ran again on 11 machines with a development build. It found no violation in 2.23M
results, 87,568 commits and 21 forks. The slowest healthy delivery took 0.54 s. The random schedule was not repeated.

## Runs at a quarter of peak

Sixteen virtual machines with 62 cores, release builds: 4 for log servers, 2 primaries, 3 with 2 engines each, 3 with 4
gateways each, 3 with 3 load workers each, and the recorder. Beside the recorder ran `livejoin bench --scale 0.25
--history-scale 0.25`: 100,000 connections, 500,000 subscriptions, 15,000 commits/s offered, and 17M rows instead of 40M. The
recorder requested a rewind or failover about every 10 s, which cancelled about 9% of the benchmark's commits. The load
machines ran at up to 90% CPU, and the generator lagged by up to 6.7 s in the first run, so its times in a storm include its own.

The schedules, seeds and limits were set before the first run. The limits are those above, with two additions:

- A cold start, after all machines lose power, gets 60 s, the target for all tabs reconnecting at once. Every primary has to
  load all rows first. At 3% of peak that fitted into 10 s; here the first commit came after 39 s in one run, and about 47 s in another.
- The benchmark's slowest delivery, acknowledgement and disconnects of each second are held to the same deadlines. Its tabs get
  30 s more when a gateway vanishes, which is their silence timeout. The recorder's tabs, which notice after 4 s, do not.

The **fixed schedule** (590 s, 3 log servers, seed 1) has the faults of the earlier one, 20 to 30 s apart, so that half of the
time is healthy. It adds power loss on an engine machine and on a primary, an isolated gateway machine, and an engine machine and a
gateway machine that are destroyed for good. The **random schedule** (235 s, 4 log servers, 2 minutes of retention, seed 2) has 36
faults of 1 to 5 s with 2 s between them: power losses, partitions in one or both directions, pauses and packet loss.

| Run | Commit | Results verified: recorder, benchmark | Forks | Outcome |
| --- | --- | --- | --- | --- |
| Random | `038f3b5` | 0.9M, 58M | 22 | **Failed**: current 77 s after the last fault, and 8,582 `expired` resets (5); rewinds over 2 s (6) |
| Fixed | `038f3b5` | 1.6M, 61M | 26 | **Failed** (5, 6, 7), and void from 277 s on (8) |
| Fixed | `d6e5b0d` | 3.5M, 159M | 53 | **Failed**: rewinds took up to 3.3 s (6); a delivery came 25 s after a partition had healed (7); false reports (9) |
| Random | `c36a54f` | 1.2M, 63M | 21 | **Failed**: 489 `expired` resets in the benchmark (5). The recorder passed: slowest healthy delivery 0.27 s, current 2.8 s after the last fault |
| Fixed | `cf7c0c9` | 3.7M, 160M | 53 | **Failed**: a delivery came 17 s after a partition had healed (7). The benchmark's violations were at 207 to 237 s and 318 to 330 s (7), and in three seconds after the log server was destroyed, which are unexplained |
| Random | `e111173` | 1.3M, 69M | 22 | Passed. Slowest healthy delivery 0.40 s, and 1.1 s in the benchmark; current 1.5 s after the last fault |
| Fixed | `e111173` | 5.1M, 172M | 53 | **Failed**: the benchmark missed a limit in 82 seconds, with deliveries of up to 31 s (10, 11). The recorder passed: slowest healthy delivery 0.82 s |
| Fixed | `f75ea00` | 4.9M, 177M | 53 | **Failed**: the benchmark missed a limit in 12 seconds, with deliveries of up to 4.5 s (10, 11). The recorder passed, with 116 `indeterminate_results`: slowest healthy delivery 0.64 s |
| Random | `f75ea00` | 1.7M, 69M | 22 | Passed. Slowest healthy delivery 0.47 s, and 0.88 s in the benchmark; current 1.5 s after the last fault, and up to 45 s late during the faults |

No run had a wrong result or a lost commit, and no node counted a frontier violation or a broken chain. Every failure of the
service was one of time. The fixed schedule passed in none of these runs; [later ones](#runs-with-the-reconstructed-schedules) follow.
Two starts of the random schedule were abandoned before
any fault or recording, because the faults could not be started in time.

### 5. Resumes that missed an engine's history starved

An engine that has just loaded a partition has no history of it, so it reads a resume's version from the log. It read all streams
of the partition once per distinct version, 8 reads at a time, and kept cancelled requests in the queue. On a busy partition
every tab has its own version. Two of the recorder's tabs waited 64 and 78 s for `subscribed`, while a new subscription took
0.1 s; tokens expired as they waited.

Since `fafa3c3` one read serves all waiting versions of a partition. Recovery after the last fault fell from 77 s to under 10 s, but
some subscriptions still made no progress for 2 minutes while faults continued. Two engines were then at a full core with up to
56,000 waiting fetches. `c2f32a8` reserves turns for the oldest connections and retries blocked fetches less often.

### 6. A rewind fetched every view of the touched partitions again

A rewind of one second touches all busy partitions. It ended about 50,000 views, and fetching them again kept the engines busy for
2 to 3 s. Commits on the new timeline waited as long. Since `c36a54f` the views stay alive, and the slowest healthy delivery of
the random run fell from 4.0 s to 0.27 s.

### 7. Fetches went to engines that did not have the partition

A rewind came one second after an 8 s partition healed. The two engines that had been cut off still lacked parts, so each reloaded
about 270 busy inputs and lost their history. That took up to 37 s, because the log merges all retained parts for a load. Meanwhile 15,000
fetches waited on one of them, although the other replica was loaded. After a gateway machine was isolated for 6 s, four engines
gained views and read 5,000 resumes from the log; the guess is that its gateways routed by a partial member list.

Since `c2f32a8` engines report their loaded partitions, and gateways route to one that has the partition. The reload was
[removed later](recovery-under-load.md#a-rewind-while-an-input-lags).

### 8. The schedule restored a backup that it had not synced

The old disk was a copy made after one power loss and restored after the next, which had emptied its `checkpoint`. That server
refused to start, as documented. When the full disk restarted another voter, commits stopped for good, and the schedule went on to
destroy the third. The copy is now synced when it is made; the restored files still are not, as in failure 3. This is the second
time that one bad file became a total outage.

### 9. Clients kept a destroyed gateway in their lists

The recorder counted each query to it as a violation, and the benchmark's tabs spent 10 s per attempt on it, up to 100 s in all.
Both measured the clients. The third run was checked without those 183 queries. Now the address leaves the recorder's list
2 s after the loss (`--removed-gateways`), and the benchmark's connections to it fail at once. No limit changed.

### 10. A rewind's resets lost packets, and TCP backed off

The benchmark had late deliveries before the first fault, while the recorder on the same gateways had none. The first guess was
failure 5 again, but no engine read a resume from the log in the periods examined. The gateways' counters showed the resets of each
rewind written within one or two seconds, about 100 MB per machine. The benchmark received the last of them in groups, 3.0, 6.3 and
12.6 s later, which are the sums of TCP's doubling timeouts from 0.2 s.

Over all runs until then, a gateway machine had counted 165,000 retransmission timeouts and 39,000 packets dropped by its interface's
queue, and each load machine 140,000 to 180,000 drops. An engine machine had under 1,400 timeouts and 2 drops. The guess for the repeated
losses is that sockets which lose a packet together also retransmit together.

Since `f75ea00` the gateway sets `TCP_RTO_MAX_MS` to 1 s, the lowest value that Linux accepts.

| Fixed schedule | Seconds with a benchmark violation | Slowest delivery without a fault | Delivery p99.9, faults included |
| --- | ---: | ---: | ---: |
| Default, 120 s | 82 | 31 s | 12.3 s |
| 1 s | 12 | 4.5 s | 5.7 s |

Each row is one run, and two machines were replaced between them, so some of the gain may be noise. The stragglers now arrive 1 s apart.
A connection that loses three retransmissions in a row still misses 2 s. The limit costs a client with a round trip over 1 s duplicate
packets, and a vanished client one packet per second for 120 s; neither was measured.

Not built then; the last two [were built later](reset-pacing.md):

- `TCP_THIN_LINEAR_TIMEOUTS` would retry every 0.2 s. Linux skips it during the initial slow start, which by reasoning a mostly idle
  connection never leaves under BBR, the congestion control of these machines.
- Pacing the resets would avoid the loss, but needs the link's capacity, which a gateway does not know.
- Sending a reset as a difference would remove most of the bytes, but changes the protocol.

Rejected: counting the loss as a fault, or larger load machines. Either might pass, and would change the test.

### 11. Late seconds that were not explained at first

- At 21 s in both runs, deliveries took 2.2 and 2.6 s. Two failovers in a row had stopped commits for 3 s, and the backlog was being committed.
  [failover.md](failover.md) has the causes and their fixes.
- In both runs tabs disconnected up to 13 s after the isolation of a gateway machine had ended: 14 and 22 of them after the 10 s limit. The
  guess is connections opened during the isolation, whose `hello` the client's own backoff delayed beyond the gateway's timeout.
  It was wrong: the gateway postponed a periodic update, which is [fixed](reset-pacing.md#found-on-the-way).
- At `e111173` only, some of the benchmark's acknowledgements took 16 to 20 s until 67 s after the cold start, while the median was under
  0.3 s. The generator lagged by up to 18 s in that run, so the guess is one worker's backlog. The generator's lag was
  [fixed later](reset-pacing.md#found-on-the-way).

## A review of the changed limits and schedule

A reader who wrote neither the product nor these four changes compared them with the guarantees and the targets.

- **60 s for a cold start: justified, and weaker than the 10 s at 3% of peak.** No guarantee or target bounds recovery from the loss of all
  machines; the 10 s target is for one machine. The limit was set before the first run, and moves deadlines only. Against 10 s, the run at
  `f75ea00` has 77 `availability` violations, and an acknowledgement after 40 s. It includes loading 17M rows, so it says nothing about peak.
- **30 s more for the benchmark's tabs: justified for the service, with a gap for users.** No server can reach a tab whose gateway is silent,
  and the recorder is still held to 10 s. But the allowance covers all of the benchmark's tabs and acknowledgements, not only those of that gateway.
  And the TypeScript client needs up to 50 s to notice, so the 10 s target for a lost machine is not met for browsers on a silent gateway.
- **The synced backup: justified.** The step is meant to restore an old disk, and had restored a corrupt one. The restored files are still
  not synced. The schedule therefore no longer covers a corrupt checkpoint, which the fault model lists as needing an operator.
- **`--removed-gateways`: justified.** The time guarantee requires the client's gateway to be healthy, and the manual takes a removed gateway
  out of the clients' list. The option changes only the choice of new connections and queries. Clients that keep the dead address are not checked.

[docs/internals/history-check.md](../docs/internals/history-check.md#time-limits) now states the limits, including the client's 50 s.

## The schedules were reconstructed

The schedules of the runs above, and the script that checked the benchmark's series, were never committed and are lost. A checker who
did not write the product rebuilt them from this description, before any run: [crates/history/schedules](../crates/history/schedules) and
`livejoin-history check --benchmark-report`. Topology, load, limits, the clients' seeds, and the kinds and number of faults are the same.
The exact times and targets differ, so later runs do not repeat the earlier ones fault for fault.

Where the description was silent, these choices were made:

- Both schedules begin at 35 s, so the two failovers at 21 s of the fixed one (failure 11) are still held to 2 s.
- The random schedule has 18 kinds of fault twice each, with order, targets and durations drawn from seed 2. Independent durations
  gave only 151 s of continuous faults, against the earlier 3 minutes, so the durations of 1 to 5 s now occur about equally often: 180 s.
- Clock jumps and the rebuild of a replaced log server extend no deadline.
- A second of the series must end before its deadline. The seconds after the window, which the series omitted, are now reported and checked.
- The 30 s for a silent gateway no longer cover acknowledgements, and are not added to a cold start's 60 s.
- The old disk is 105 s old instead of 87 s, so that its fault does not extend the cold start's deadline. Its immutable data files are
  hard links, to keep the outage short, so only the restored checkpoint and journals are unsynced.
- The benchmark's windows are 800 s and 435 s. All of their seconds are checked, including up to 190 s before the recorder starts.

## A review of the reconstruction and of the changed tests

By a reader who wrote neither the product nor these changes.

- **The reconstruction is as strict as the description, and is not the same test.** The kinds and counts of faults and every limit
  match, and 52% of the fixed schedule is outside every allowance (48% for the benchmark's tabs). No limit needed tightening. But:
  - Failure 7 needed a rewind one second after a partition healed. No schedule enforces that coincidence, so a pass does not prove its fix.
  - The old disk's hard links are synced, which is weaker than failure 8 describes. No power loss follows the restore, so it changes no outcome.
  - A latency's start is computed without the series' rounding of up to 6.25%, which favors the service by up to 2.4 s of a 40 s latency.
  - The verdict ignores the achieved commit rate, and a fault that ran shorter or longer than planned. Publish both with each run.
- **Resets as differences fix the system for clients that request them, and weaken the test for the others.** The bytes were the cause of
  failure 10, the TypeScript client requests differences, and the benchmark verifies rows and resets as before. But the workload of a failing
  test changed: all 100,000 tabs had received whole results, which are still the protocol's default. Only 50 of the recorder's 100 tabs
  now do, which checks their correctness and not their burst. So a pass must not be reported as a pass of the earlier test, and the docs must say:
  1. that the results under load are for clients that send `reset_differences`;
  2. that other clients, including earlier builds of the TypeScript client, get exact whole results, spread over up to 700 ms of the 2 s;
  3. that with 100,000 such clients the fixed schedule last **failed**, with deliveries of up to 4.5 s after a rewind at `f75ea00`, until a
     run without the request passes. [One has since](#the-independent-runs-at-8fbafc3).
- **Skipping unrelated transactions in the benchmark's model is as strict.** Each of the five queries reads only users, and the issues and
  comments that `View::iterate_for_issue` maps to it. The filter tests the issue before and after each change and keeps every change of a
  user, as the live path already did, so the digests are the same. No limit or offered rate changed. It does shorten measured latencies,
  which include the generator's lag, so that part of any gain is not the service's.
- **The other tests changed between `3bb3ecb` and `0211b5b` are as strict.** No timeout or asserted limit was loosened.
  - The monitoring test causes its reload with a deploy. It keeps its rewind and every assertion.
  - Three tests no longer empty a corrupt directory for the server, and the reader's test of a lagging input now forbids a reload: stricter.
  - The log's schedule has a fourth kind of disk loss, so its unchanged seeds draw other faults.
  - The store's test trims at 768 KiB instead of 1 MiB, and still requires that trimming happens.
  - The simulated clients are split between the two encodings of a reset, so each encoding gets about half of the cases.

A review of the rewind code found one defect, in the path that the benchmark no longer loads. Whole resets took one fetch per client
version instead of one per view: 20 instead of 1 in `share_one_fetch_among_the_whole_resets_of_a_view`. The gateway's random test now also
checks for missing and forbidden resets.

Of the simulation's seeds 20,000 to 21,999, seed 21756 reported a missing reset. It is a false report, [since fixed](simulation.md#false-alarms): after a restore, a lost and a
new record both end at `[3, 16]`. The empty result matches both, and `Rules::check_result` took the lost one, whose query had changed.

## A review of six more test changes

By a reader who wrote neither the product nor these changes. None changes a limit, timeout, seed or offered load.

- **`49e5e34`, the benchmark's index of rewinds: as strict.** It lists the same retained rewinds as the scan. The scan also saw the oldest retained
  commit in place of each expired one, and skipped the check if that was the lowest fork, so the index can only find more. The binary search returns the same entry.
- **`17890d4`, undoing only a view's issues: as strict.** It keeps every change of a user, and of each issue that is in the view in any state of the
  range. A temporary test compared 4.0M digests with a recomputation after each transaction, with nested rewinds, and found no difference. Both commits
  shorten the generator's lag, which the latencies include, so that part of any gain is not the service's.
- **`9042471`, the simulation's choice of a record: as strict as the guarantee.** Without a restore a version names one record, and nothing changes. After
  one it accepts one more case: the rows match two records, and only the first requires a reset. That answer is correct for the second record. Rows and reset must
  fit the same record, and the reset is still required if all matching records require it.
- **`20cb7d5`, the same choice for a one-shot answer: as strict as the guarantee,** for the same reason. One record must match the rows and contain `minimum_version`.
- **`3c3e8b8` and `41494b9`, the PostgreSQL tests: as strict.** The statements and assertions are the same. The tests now wait until the source is stopped,
  or waits for their own transaction, so they always reach the interleaving that they describe.

The same reader compared docs/reference/guarantees.md with the rules, the README and the other pages at `8fbafc3`. Every test that it named existed. It lacked
21 guarantees, all of which had tests, and now lists them.

## Runs with the reconstructed schedules

The author of the fixes made these runs, on the 16 machines described above.

| Run | Commit | The benchmark's resets | Commits/s | Results verified: recorder, benchmark | Outcome |
| --- | --- | --- | ---: | --- | --- |
| Fixed | `0c5849b` | Whole, paced | 13,973 | 5.1M, 211M | **Failed** in 5 seconds: deliveries took up to 3.15 s after two failovers (11), 2.36 s after a rewind and 2.49 s after a failover. The recorder also started 2 s before the benchmark's window |
| Fixed | `95c8e4d` | Differences | 13,989 | 5.1M, 213M | **Failed** in 20 seconds after the cold start (12). The recorder passed |
| Random | `200ab3b` with `49e5e34` and `17890d4` | Differences | 13,826 | 1.0M, 120M | Passed. Slowest healthy delivery 0.13 s, and 0.21 s in the benchmark |

None had a wrong result or a lost commit, or a fault that deviated from its schedule.

### 12. The backlog of a cold start outlasted its 60 s

The first commit came 44 s after the restart, and the generator then lagged by up to 37 s. After the deadline, acknowledgements still took up to 38 s, a delivery
took 14.7 s, and 105 tabs disconnected. [row-store.md](row-store.md#loading-after-a-cold-start) has the faster load, and
[reset-pacing.md](reset-pacing.md#found-on-the-way) the generator's fixes.

## The independent runs at `8fbafc3`

A checker who did not write the product made each of these runs once, in this order, with one build and with the schedules, seeds and limits unchanged.

| Run | The benchmark's resets | Commits/s | Results verified: recorder, benchmark | Outcome |
| --- | --- | ---: | --- | --- |
| Fixed | Whole, paced | 14,179 | 5.3M, 242M | Passed. Slowest healthy delivery 1.06 s, and 1.44 s in the benchmark |
| Random | Whole, paced | 13,872 | 1.2M, 121M | Passed. Slowest healthy delivery 1.01 s, and 1.12 s in the benchmark. During the faults, a delivery took up to 27 s and an acknowledgement 40 s |
| Fixed | Differences | 14,154 | 5.6M, 249M | Passed. Slowest healthy delivery 0.21 s, and 0.30 s in the benchmark. The first commit came 38 s after the cold start's restart |

The first run has the workload of the runs that failed: no tab of the benchmark requests differences. Its first commit came 33 s after the cold start's
restart, and deliveries took under 2 s again after 36 s. The generator lagged by at most 2.3 s. The smallest margins were 0.56 s of the 2 s, and
about 2 s of the 10 s after the gateway's isolation and after the partition. The network still dropped packets: 7,000 to 9,000 per surviving gateway machine, and
60,000 to 68,000 per load machine.

No fault deviated from its schedule, and no surviving node panicked or counted a frontier violation or a broken chain. The passes do not show what each fix
gains by itself: the generator also became faster, and some machines were replaced between runs. A cold start still takes more than half of its 60 s.
