# The released build without a tenant column

## The workload

`livejoin bench --schema normalized` came before any change to routing, so that the released commit `76a3214` has figures.
Decisions that the specification left open:

- **Memberships are per team.** Per project, the largest team would have 1.2M of them. A guard therefore joins two or three
  tables, as an ORM's would.
- **A move exchanges two issues,** so that boards keep their size over a run of any length.
- **A deleted issue ends its `issue_detail` with `forbidden`.** That was not planned: the guard joins the issue. Counting the error
  as a refusal would fail every run, and ignoring it would hide a guard that sees half of a move. So the model expects a digest that
  no result has, and each error needs a state that explains it. An error has no version, so one that precedes the news of a fork is
  kept until the end of the run.
- **A tab opens its guarded views last.** At first it opened all at once. An engine that was still applying the bulk load then
  answered at a version without the memberships, and two tabs of 8,000 got a `forbidden` that was right but unverifiable. A tab now
  reaches the load's version with its other views first, as an application must after a write that a guard depends on.
- **Labels and watchers come from a second random sequence.** Both schemas load the same users, issues and comments. The default
  workload's rows, bytes and deliveries equal those of the released generator.

Not covered: a user in two teams, a change of memberships, and a move between teams. Each would cross the workers' shards.

## Figures

```sh
scripts/measure_growth.py --engines 2 4 8 -- --scale 0.01 --history-scale 0.2 --duration 15 --binary RELEASED_BINARY
```

Medians of three alternating runs, with no wrong result. The 32-core machine had a load average of about 55 from other work, so
CPU time varied by up to 35% between runs, and no latency is given. Memory is resident memory.

| Schema | Engines | Service cores | Service MiB | Engine cores: mean, busiest | Engine MiB: mean, largest |
| --- | ---: | ---: | ---: | ---: | ---: |
| boards | 2 | 0.72 | 1,280 | 0.059, 0.067 | 229, 232 |
| boards | 4 | 0.58 | 1,428 | 0.033, 0.047 | 135, 150 |
| boards | 8 | 0.67 | 1,590 | 0.024, 0.048 | 90, 114 |
| normalized | 2 | 0.86 | 1,612 | 0.065, 0.098 | 302, 381 |
| normalized | 4 | 0.65 | 1,675 | 0.036, 0.081 | 166, 380 |
| normalized | 8 | 0.67 | 1,870 | 0.023, 0.072 | 100, 381 |

The means hide the problem. With the normalized schema, the largest engine keeps 381 MiB at any engine count, and 73% of its CPU
time with four times the engines. At this scale the log servers take most of `service_cores`.

## With derived routings

The same command with `--engines 4 8 16`, on the first build with [routings](routing.md) in which guards follow their first scan.
The load average was 100 to 160, and three clusters ran at once. No result was wrong.

| Schema | Engines | Service cores | Service MiB | Engine cores: mean, busiest | Engine MiB: mean, largest |
| --- | ---: | ---: | ---: | ---: | ---: |
| boards | 4 | 0.53 | 1,564 | 0.035, 0.050 | 167, 180 |
| boards | 8 | 0.55 | 1,767 | 0.023, 0.048 | 108, 138 |
| boards | 16 | 0.88 | 2,210 | 0.023, 0.046 | 80, 109 |
| normalized | 4 | 0.57 | 3,046 | 0.057, 0.059 | 459, 466 |
| normalized | 8 | 0.75 | 3,755 | 0.041, 0.046 | 309, 323 |
| normalized | 16 | 1.06 | 4,929 | 0.034, 0.038 | 230, 247 |

In those runs the whole bulk load is still in the engines' 330 s of history. The guess was that memory would fall once it has left.
It rose, with both schemas. One run each, with `--warmup 380 --duration 20`:

| Schema | Engines | Service cores | Service MiB | Engine cores: mean, busiest | Engine MiB: mean, largest | MiB on an engine's disk |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| boards | 4 | 0.64 | 2,320 | 0.041, 0.057 | 280, 320 | 60 |
| boards | 8 | 0.76 | 2,692 | 0.032, 0.062 | 191, 297 | 30 |
| normalized | 4 | 1.00 | 4,336 | 0.114, 0.117 | 737, 746 | 221 |
| normalized | 8 | 1.16 | 5,451 | 0.076, 0.081 | 510, 527 | 77 |

- The normalized schema takes 1.1 to 1.6 times the cores of the default, and 1.9 to 2.2 times its memory. The target is at most 2.
- Twice the engines leave one engine 67 to 83% of its CPU time and 67 to 74% of its memory. The target is 60%. This scale cannot
  settle that: a process's fixed costs keep the default schema at 65% or more too.
- The engines now share the work evenly, but total memory is about twice the released build's, which kept fewer copies.
- `watched_issues` still replicates `issues` and `comments`, so every engine applies all their changes. Its share was not measured.

## With fan-out routings

The [figures at scale 0.25](../docs/benchmarks/components.md#adding-engines) come from a quiet machine, but from one run each. Memory is now within twice the default schema's. Cores
are at that target with 4 engines, and miss it by 3% with 8 and by 14% with 16. Doubling the engines leaves 66 to 74%, against a target of 60%.

- A fit of `a + b / n` to the runs with 4 and 16 engines gives each engine a fixed 0.24 cores and 850 MiB, against 0.06 cores and 435 MiB with the default schema.
  So the default schema misses 60% too. The limits of the history (256 MiB as counted), the cache (128 MiB) and the unmerged changes are per engine. At scale 0.1,
  the normalized workload already filled the history of 8 engines, and the default one did not. The rest of the fixed part was not attributed.
- The window starts 20 s after the tabs open, and the bulk load passes through the engines' history. Their disks held 1.6 to 3.0 GiB each, against 0.1 to 0.8 GiB.
  Merges of that load probably still ran, and may be the cause of the p99 of about 100 ms. A run that waits out the 330 s of history was not made.
- A profile of 8 engines at scale 0.1 had no dominant function: applying changes to arrangements took 8%, and allocation about 7%.
- The guess was that replicating `issues` and `comments` dominated. With 8 engines at scale 0.1, routing them changed nothing in one run each: 3.5 against 3.3 engine cores, and
  12.5 against 12.8 GiB. Each engine had dropped the whole tables, but gained a quarter of two more routings. That window also began right after the load.
