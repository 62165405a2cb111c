# Targets

Figures are from one idle 32-core machine. "Released" is `0a24ba4`. [The cost of exactness](cost-of-exactness.md) has every run.
No speed work has been merged since the release, and no gain is claimed. No commit after `c2df117` has been timed at the peak.
Two of them add work to a hot path: the allocator's count of live bytes, and the ring buffer of events.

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
| All engines restart, and all tabs reconnect | 12 s | 23 s | 27 and 28 s at scale 0.15, with a development build on a shared machine | [Admission](admission.md) | `d7b50c6` |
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

These patches in `experiments/` are not merged. None has passed CI, an independent test or an alternating benchmark. Each names its base commit; apply it with `git am -3`.

| Patch | Content |
| --- | --- |
| `standby-views.patch` | Gateways keep a standby of every view, and move views by promotion. One run at scale 0.02 had 0.44 s for a frozen engine. C5 still fails |
| `resume-histories.patch` | Resumes read the store with an `as_of` |
| `tab-routing.patch` | Gateways route tabs, and move them before they stop |
| `source-lookups.patch` | Two changes of the source's index lookups, and its profile |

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

- [X11](X11-failed-tenant-condition.md) is unchanged, and now counts as a limit: PostgreSQL fails those queries too. The proof of [N170](N170-unreported-rollback.md)'s mutation ids has had no independent test.
- Nor have D1, D9, E4, E5, E8, `with :ids`, optional claims, mixed clusters, zones, the benchmark's new options, `--allow-plaintext` and the secret files.
- Narrow limits that only the journal or the reference states: an overload that is dropped between two catalog checks; rows that the unreleased `93fa5af`
  stored wrongly; an error of an aggregate over all tenants, which can quote any argument; non-ASCII mutation ids in a database that is not UTF-8.
- The lead of a replaced record below [A16](A16-restored-disks.md)'s gap has an argument and a line in the fault model, but no test.
- `test_for_overloads_with_the_deployed_table_of_a_shadowed_name` has no recorded failure without its fix.
- A review found the tests of N920 and K1 weaker than their expected failures: they now assert the documented limits, 300 ms instead of 800 ms each way, and 51 s instead of 9 s.
  Neither bug is fixed, and [N920](N920-round-trip-of-the-primary-counts-as-lag.md) starts at about 0.4 s of one-way delay instead of 0.7 s.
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
[Explicit states](explicit-states.md) has notes for the other steps.

- Step 2: engines can keep and promote standbys, but no gateway asks for one without the patch. The comparison of variants and the 20,000 seeds are missing.
- Step 3: [the memory pool and the order of admission](admission.md) exist, without an independent test. A surge recovers no faster, and nothing holds a reservation yet.
- Step 4: engines fill a ring buffer of events, which resumes use only with the patch. The link for large bodies is not started.
- Step 5: only `--zone` and the placement of engines are merged.

### Upgrade

Steps 1 and 3 are done, with these gaps. Part of step 2 is in a patch. Steps 4 and 5 are not started.

- Row keys follow the plan, which the cluster version pins. So N562 is open, and an added parameter changes the keys. Fingerprints have 64 bits.
- The golden files omit Raft's messages and the writers' system rows. The release must set `RELEASED_VERSION` in `crates/test-goldens`.
- `--fault upgrade` has run only with one build, and does not finalize. No test has a mixed cluster on PostgreSQL.
- A deploy request without `allow_breaking` is refused only while a view of the query is open, and `livejoin up` deploys a breaking edit. Two accepted kinds of deploy end
  subscriptions: a negative default of a `LIMIT`, and a new optional claim that tokens carry with another type.
- The Compose service and the Kubernetes job that deploy have never run.

### PostgreSQL

Step 1 exists, but `--upstream postgres` refuses the faults `rewind` and `failover`, `--hot-view-tabs` and `--cluster`, and the baseline on large tables is not recorded.
Steps 2 to 6 are not started, except that D5 is fixed.

### Speed

Only [the engine's profiles](engine-profile.md) are recorded.

### Queries

[Part of step 3](ordinary-sql.md) is done, and not timed. It lacks views, SQL functions, `bytea` in `schema.sql`, and tables without a primary key. Steps 1, 2, 4 and 5 are not started.

### Apps and Release

Not started.
