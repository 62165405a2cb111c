# Fair shares and memory budgets

## Problem

Ordered reads made steps short, but nothing decided whose steps run. With them, 256 searches of one tenant still delayed other
tenants' first results by 9.7 s, and one connection that did not read stalled its gateway's other tabs for 30 s.

## Decisions

**Lanes.** The tasks of an instance are serial, so turns between instances do not help the tenants that share one.

| Option | Judgment |
| --- | --- |
| An instance per tenant, always | Not built. When the tenant is the user, each record of a team wakes an instance per user, and a count over a large key is computed per user |
| Move the whole batch of a long hydration | Not built. A reconnect storm makes every batch long, so all work would be done twice |
| Move a live view's state | Not built. Every operator would need to split its state, and the gateway would need a change of lane within a chain |
| **Meter a busy instance, and move its most expensive tenant** | Chosen. A hydration restarts in the new lane. A live view ends as invalidated and resumes, which is an existing, exact path |

Metering starts only after an instance has used a quantum without catching up, so ordinary records pay one branch. A tenant that is
alone in its instance keeps it and loses no work. Work for a subquery that more than eight views share is charged to nobody.

**Turns** are start-time fair queueing by counted work. The first version let a new instance run its first quantum among the woken
ones. A test with 33 resumes showed 26% more delay than the fair share, so now only instances with live views get that priority.

**Fetches.** A gateway admits 32 per tenant, which replaced rounds per partition. That alone made a first result wait 1.2 s behind 1,000
bad resumes of its own tenant, against under 0.4 s before. Resumes and whole results now alternate.

**Subjects.** A fixed quota would break an application whose visitors share one token, even on an idle gateway. So a subject may
hold as much as remains free. A buffer counts [once toward each subject](bugs/N545-reader-pays-for-blocked-tabs.md) that holds it.

**Memory** is judged by the resident size, since that is what the kernel limits. Counting in the allocator would react at once to a
free, but costs every allocation and misses fragmentation; it was not built. The first version refused views for as long as the
process was above 80%. With 400 MiB and a tenant of 2M issues, two of three engines passed that during the bulk write, before any view
existed, and then refused nearly every subscription to the end of the run. The three peaked at 1.29 GiB together, so above their budgets.
A node now refuses only while it is still growing. The same run then passed, with only the tenant's two searches refused and other
first results within 3.7 s, but the engines peaked at 1.96 GiB together, so a container of 400 MiB would still have killed them. Both
runs used a development build, and `--scale 0.004 --antagonist slow-search --antagonist-scale 0.4`.

## Figures

Both clusters are release builds. Each figure is one run on a 32-vCPU machine that **other work overloaded**, at load averages of 50
to 175, so use only their order of magnitude. The changes were not measured one by one. "Before" has ordered reads, but no disk store.
"After" has the disk store and fair shares, but no memory budget; two values are two runs. No run had a wrong result.

```sh
livejoin bench --binary BINARY --duration 20 --drain-timeout 30 --scale 0.01 --history-scale 0.1 --antagonist NAME
```

The other tenants' slowest delivery from a commit's arrival / slowest first result, in seconds:

| Antagonist | `76a3214` | Before | After |
| --- | ---: | ---: | ---: |
| None | 0.08 / 0.05 * | | 0.16 / 0.07; 0.06 / 0.03 |
| `search-burst` | 8.4 / 18 | 0.17 / 9.7 | 0.25 / 0.19; 0.06 / 0.05 |
| `stalled-reader` | 7.7 / 7.6 | 30 / 32 | 0.19 / 0.14 |
| `reconnect` | 2.5 / 3.4 * | 0.13 / 0.09 | 0.02 / 0.01 |
| `many-pages` | 0.81 / 13 * | | 0.04 / 0.02 |
| `connection-flood` | 0.07 / 0.12 * | | 0.12 / 0.22 |
| `search-writes` | 32 / 46 | 0.41 / 0.42 | 0.67 / 0.56; 2.6 / 2.3 |
| `slow-search` | 5.0 / 4.8 * | 0.10 / 0.06 | 4.8 / 5.8 (the disk was full); 0.82 / 1.0 |
| `large-results` | 0.62 / 0.97; 8.1 / 9.0 * | 5.9 / 7.4 | 1.9 / 2.5; 1.8 / 2.1 |

\* From [the baseline](skew-baseline.md). Under `stalled-reader`, the gateways peaked at 135 MiB instead of 2.1 GiB.

## What this left unsolved

[Skipping](skipping.md) and [the work on searches](searches.md) took up the first three.

- The last three rows miss 250 ms, and two of them are worse than before. They were not profiled, so it is open whether the disk
  store or the scheduling causes that, or the machine: in the slowest `search-writes` run, all engines together got 0.4 cores.
- Under `search-writes` the tenant's own views fall behind by over 40 s, and the run fails for their missing deliveries, as on both
  other builds. Skipping would need the gateway to choose one version for a connection's views. Ending a lagging lane and resuming it is
  exact, but two such lanes of one connection might never be readable at the same version.
- A tenant's first results delay its own live views of the same query: by 9 to 15 s under `search-burst`.
- A connection counts toward its subject only from its `hello`. The flood's own handshakes still got status 503 1,933 times.
  [That and `large-results`](gateway-isolation.md) were taken up later.

## Admission in a takeover

At peak, an engine that took over 17,000 views was saturated for 18 s, and the slowest delivery grew with that time, also for views that it had served before.
Reading the code gave two causes. Every fetch opened its view at once, so all hydrations and their reads competed until the end. And a fetch whose view was not
ready went back into the fair queue, where its tenant waited behind 1,500 others.

An engine now has at most 128 fetches in progress, and retries them outside that queue. A fetch counts for 250 ms and a tenant for 16 fetches, so neither a stalled
input nor long searches can hold all slots. Resumes of partitions without a later change start last.
