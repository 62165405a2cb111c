# Targets

Figures are from one idle 32-core machine. "Released" is `0a24ba4`. [The cost of exactness](cost-of-exactness.md) has every run.
No speed work has been merged since the release, and no gain is claimed. No commit after `c2df117` has been timed at the peak.
Two add work to a hot path: the allocator's count of live bytes, and the ring buffer of events.

## Measured

| Target | Required | Released | Now | Command | Commit |
| --- | --- | --- | --- | --- | --- |
| Delivery p99 | 0.4x | 39.9 ms (25 to 46) | 34.6 ms (34 to 38) | 1 | `c2df117` |
| Arrival to delivery p99 | 0.5x | 101 ms (62 to 101) | 82 ms (80 to 84) | 1 | `c2df117` |
| First result p99 | 0.5x | 76 ms (46 to 76) | 63 ms (58 to 67) | 1 | `c2df117` |
| `service_cores` | 0.8x | 14.06 | 14.10 | 1 | `c2df117` |
| `service_memory_bytes` | 0.8x | 30.3 GiB | 30.3 GiB | 1 | `c2df117` |
| `message_bytes_per_s` | 0.33x | 157 MB/s | 157 MB/s | 1 | `c2df117` |
| `open_tabs_s` | 0.5x | 42 s (36 to 46) | 34 s (29 to 43) | 1 | `c2df117` |
| `cross_zone_bytes_per_s` | Report it | | 46.8 MB/s at a quarter of the peak | 2 | `c2df117` |
| Every node is replaced, from a commit's arrival | 2 s | 3.9 s for a restart | At least 705 ms: the same build, and load for only 35 of its 70 s | 3 | `c2df117` |
| The benchmark on PostgreSQL | Passes at scale 0.3 | | **Fails** its rate check at 17,541 commits/s: `COMMIT` took 8 s at p99, cause unknown. No wrong result | 4 | `c2df117` |
| All engines restart, and all tabs reconnect | 12 s | 23 s | 27 and 28 s, with a development build on a shared machine | That fault at `--scale 0.15` | `d7b50c6` |
| `standby_view_share` | 0.99 | | 0: gateways open no standbys | | |

Command 1 has medians and ranges of three alternating pairs. The others ran once.

```sh
livejoin bench --scale 1 --history-scale 0 --duration 20                # 1
livejoin bench --scale 0.25 --history-scale 0 --zones 3                 # 2
livejoin bench --scale 0.1 --history-scale 0 --fault 5s:upgrade:FILE    # 3; repeat it with --duration 100
livejoin bench --scale 0.3 --history-scale 0 --upstream postgres        # 4; try --postgres-connections and --backlog
```

**Not measured since the release:** all Failover, Growth and Queries rows; the upgrade to another build and at the peak; the deploy of a further column; and the
PostgreSQL rows for commits/s, the three ratios, failover and catalog checks.

## Unfinished

These local branches are not merged. None has passed CI, an independent test or an alternating benchmark.

| Branch | Content |
| --- | --- |
| `unverified` | The overload fix below, `FULL JOIN`, set functions, regular expressions, the order of admission, the memory pool's docs and journal entry, and profiles of an engine |
| `w-standby` | Gateways keep standbys. One run at scale 0.02 had 443 ms for a frozen engine. C5 still fails |
| `w-resume` | Resumes read the store with an `as_of` |
| `w-tabs` | Tabs move before their gateway stops |
| `w-pipeline`, `w-copy` | Two changes of the source's lookups; an uncompiled draft for synchronized slots |

CI fails twice on `unverified` (`070a1d0`): the committed browser bundle is outdated, and the Firefox test of a killed gateway reports a connection error, whose cause is unknown.

### Exact

Every listed row is fixed. The outside checks ran on the code of `ce105f8`, with the changes of the table below:

| Check | Result |
| --- | --- |
| `wrong_answers.py` and `pooler_session_settings`, unchanged | All 29 cases and that one pass |
| `check_corpus.py`, `released_data.py` | 38 queries are accepted; the released logs open |
| `run.py` | 119 of 120 hold at `fd0a47a`, where O4 lacked Prometheus. O4, A7 and the X scripts hold at `ce105f8` |
| `random_history.py --duration 240`, seeds 9101 to 9103 | Hold, with 988,083 compared results. Before its last two changes, all three failed only the check that assumes consecutive timelines |
| `livejoin demo`; `livejoin bench --scale 0.25 --history-scale 0` | Serves a live board; passes |

What remains:

- **A wrong answer is open:** the source tests overloads against a table that shadows the deployed one, and can miss a refusal. The fix is `e484123`, on `unverified`.
- [X11](X11-failed-tenant-condition.md) is unchanged, and now counts as a limit: PostgreSQL fails those queries too.
- No independent test has covered [N170](N170-unreported-rollback.md)'s mutation ids, D1, D9, E4, E5, E8, `with :ids`, optional claims, mixed clusters, zones, the benchmark's options, `--allow-plaintext` or secret files.
- Narrow limits that only the journal or the reference states: an overload that is dropped between two catalog checks; rows that the unreleased `93fa5af`
  stored wrongly; an error of an aggregate over all tenants, which can quote any argument; non-ASCII mutation ids in a database that is not UTF-8.
- The lead of a replaced record below [A16](A16-restored-disks.md)'s gap has an argument and a line in the fault model, but no test.
- N801's test passes without its fix; `unverified` has a stricter one. N322's and N802's were seen to fail only with planted defects.
- The tests of N920 and K1 are weaker than their expected failures: 300 ms instead of 800 ms each way, and 51 s instead of 9 s. Neither bug is fixed, and
  [N920](N920-round-trip-of-the-primary-counts-as-lag.md) starts at about 0.4 s of one-way delay instead of 0.7 s.
- Not measured: mutation ids at the peak's rate, probes with 128 engines and gateways, and every commit after `c2df117`.

The outside scripts need these changes, because interfaces have changed:

| Script | Change |
| --- | --- |
| `operations_support.py` | Set `LIVEJOIN_CREATE_LOG`, which it removes from the environment |
| `clients_support.py`, `failover_reverts_deploy.py`, `slow_compilation_loses_lease.py`, `history_check/application.py` | Allow breaking deploys |
| `outdated_primary_removes_guard.py`, `source_takeover_removes_guard.py` | Deploy the guard with `livejoin deploy --allow-breaking` |
| `history_check/faults.py` | Send an `Idempotency-Key` with each failover. Without it the run passes with most failovers refused |
| `history_check/check.py` | Compare a timeline with the forks, not with their count. Its `fork[0] - 1` needs the same change, and can report a false violation |
| `gateway_returns_to_lost_log.py` | Restart the gateway with the new `--log-servers` |
| `hidden_catalog_change_gives_wrong_rows.py` | Expect the rows of `public.items` while it is shadowed |
| The five that use `?lsn=` | Use a mutation id. Two are then weaker: `sync_skips_write_on_promoted_standby.py` accepts an unknown outcome, and `sync_confirms_lost_commit_with_failover_slot.py` ends before its failover |

An independent review found two small losses of coverage in the adapted history: no deploy lacks `allow_breaking`, and no failover without a lag lacks a key.

### Failover

Step 1 is done, except that the encoder, the send windows and the evaluations keep their own queues, and each role its own lag detection.
[Explicit states](explicit-states.md) has notes for the other steps. Their merged parts have no independent test, and their journal entries are on the branches.

- Step 2: engines can keep and promote standbys, but no gateway asks for one. The second variant, the planted bugs and the 20,000 seeds are missing.
- Step 3: only the memory pool exists. Nothing holds a reservation, and `MemoryPressure` remains. `docs/limits.md`, `docs/engine-restarts.md` and the README still describe the former sampling or its thresholds.
- Step 4: engines fill a ring buffer of events. No resume reads it, although its comment says so. The link for large bodies is not started.
- Step 5: only `--zone` and the placement of engines exist.

### Upgrade

Steps 1 and 3 are done, with these gaps. Steps 2, 4 and 5 are not started.

- Row keys follow the plan, which the cluster version pins. So N562 is open, and an added parameter changes the keys. Fingerprints have 64 bits.
- The golden files omit Raft's messages and the writers' system rows. The release must set `RELEASED_VERSION` in `crates/test-goldens`.
- `--fault upgrade` has run only with one build, and does not finalize. No test has a mixed cluster on PostgreSQL.
- A deploy request without `allow_breaking` is refused only while a view of the query is open, and `livejoin up` deploys a breaking edit. Two accepted kinds of deploy end
  subscriptions: a negative default of a `LIMIT`, and a new optional claim that tokens carry with another type.
- The Compose service and the Kubernetes job that deploy have never run.

### PostgreSQL

Step 1 exists, but `--upstream postgres` refuses the faults `rewind` and `failover`, `--hot-view-tabs` and `--cluster`, and the baseline on large tables is not recorded.
Steps 2 to 6 are not started, except that D5 is fixed. CI does not cover PostgreSQL 18.

### Speed, Queries, Apps and Release

Nothing is merged. `unverified` has part of step 3 of Queries.
