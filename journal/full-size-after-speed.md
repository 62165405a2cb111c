# Full size, after the work on reads, restarts and standbys

## Questions

Written before any machine was started. One machine holds 22% of the rows and has no spare core at the peak, so it cannot answer them.

1. With all rows on disk and 24 engines, what does a view cost after the redesign of reads and first results, and what bounds the opening of 2M subscriptions then?
2. Do a restart of all engines and ten times the churn keep their 10 s, and does three times the peak hold?

**Surges and a rewind now keep their limits. Opening tabs is hardly faster, and a restart of all engines takes 27 s instead of 10.**

## Method

One run each of `6705e12b`, halfway, and of `13b1adcf`, on 65 new machines of the sizes of [the release's run](full-size.md). Each cluster was held for 12 to 14 minutes. Counters and metrics were sampled every second.
Both runs ended with their final comparison. **Of 385M and 454M results none was wrong, and there was no lost commit, missing delivery or unnecessary reset.** Another 6,219 and 7,140 could not be compared.

The host took 9 to 20% of a typical engine's or gateway's machine, and up to 58% of single ones, differently in each run. So these single runs cannot show a difference below about a third.

```sh
--scale 1 --seed 8102 --duration 300 --warmup 40 --drain-timeout 60 --fault 0s:external --fault 60s:surge:churn:10:30s --fault 120s:rewind:2s \
  --fault 150s:surge:commits:3:15s --fault 195s:external --fault 240s:external
```

SIGKILL went to one engine machine at 195 s, and to all engines at 240 s. The first run had seed 8101, and only the second kill, at 200 s. The release's engines were killed after 690 s.

## The table, for `13b1adcf`

Shares are of the machines of the limiting role, over the whole phase. Half and 90% count the served views, since the second replica now takes part of a slow engine's share. Time on disk was under 3%.

| Phase | Took | Limit, as counted before | Half; 90%; last | Computing; kernel; host; idle | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Bulk load | 179 s | About the same | Not analyzed | | |
| Opening 2M subscriptions | **31 s** | 4.3 s | 11; 20; 31 s. 99% of the standbys: about 100 s | Engines: 32; 26; 14; 26% | Slower machines: the longest queues were on two that lost 40% to their host. A worker has only 100 tabs in flight |
| Steady state, per delivery | p50 12 ms, **p99 about 150 ms**; 12.0 engine and 7.2 gateway cores | One round trip of 2 to 5 ms; 1.1 and 2.9 cores | Medians of each second's figures | Engines: 22; 19; 17; 43% | Probably the host, which took 38 and 55% of two engine machines. After 195 s, p99 was about 60 ms |
| All engines restart from their disks | **27 s** | 3.3 s | 11; 20; 27 s | Engines: 39; 28; 10; 22% | No long tail. Event loops ran 77% of the time and waited 15% for a core, at 60,000 views per second in all |
| A rewind of 2 s | 0.9 s | About 1 s | | | |

## Beside the release

| Figure | Required | `540a432` | `6705e12b` | `13b1adcf` |
| --- | --- | ---: | ---: | ---: |
| Engine CPU time per opened view or standby | 170 µs | 500 µs | 360 µs | **359 µs** |
| Bytes read from the stores per view | | 51 kB | 28 kB | 19 kB |
| Opening 2M subscriptions | 12 s | 34 s | 37 s | **31 s** |
| All engines restart | 10 s | 54 s | 40 s | **27 s** |
| Inputs loaded again; histories read from the log | | 3,607; 8,000 | 142; 320 | 0; 0 |
| Ten times the churn: delivery; first result | 2 s; 10 s | 3.2 s; 19 s | 6.3 s; 24 s | 0.57 s; 6.5 s |
| Three times the commits: delivery | 2 s as the goal | 3.2 s | 7.9 s | 0.58 s |
| A rewind of 2 s | 2 s | 7.2 s | 1.0 s | 0.93 s |
| One machine's two engines crash: delivery; inputs that the others load | 2 s | 1.5 s; 5,656 | | 0.41 s; 0 |
| No fault: slowest delivery | 2 s | 6.9 s, on a starved gateway | 0.69 s | **2.3 s,** while the host took about 40% of three engine machines |
| No fault: moved views per second | | 1,550 | 9 | 230 |

The release's 500 µs cover the 60 s until all standbys were open, and the later figures only the opening. At three times the commits, the host took 9% of the primaries' machines in the
first of the two runs and under 1% in the second, so that gain is not only the code's. The standby share fell to 0.90 in the surge of churn, and was 0.76 at 50 s after the restart.

## What stands in the way

- **The event loop's time per view.** It is about 260 µs here, against 108 on [an idle machine](opening-tabs.md) without stored history. The other threads add 100. The rows and keys per view have hardly changed:
  16 reads, and 190 rows through the operators. [Counts still hold their rows](first-results.md), and [reads still decode whole rows](store-reads.md).
- **The second run's later changes gained nothing per view.** Reads from the cache moved onto the event loop, compression added work there, and a smaller share of the opened views were standbys, which cost less.
- **Cold pages.** In the first run, the page cache held 70% of a machine's 9.4 GB of rows. The store's threads then took 30% of that machine, three quarters of it in the kernel: copies, zeroing pages, and the virtual disk.
  Three machines hardly read their disks, and still needed about 320 µs per view.
- **Updates take 45% of each event loop** at the peak, and go on during a restart. Combining more records per step while resumes wait was not built.
- **Two engines share four cores,** and those were 22 to 26% idle. More threads could gain at most a third there.
- **Gateways** need 330 s of CPU time to open the tabs, or 8 s each. Seven of eight tabs connect twice.

## Wrong guesses

- **Uncompressed leaves** were the cheapest on one machine, whose page cache holds everything. The first run showed them half as large again, and cold, so rows are now compressed one by one.
- **That the flat profile hid a factor of three** in avoidable reads. Views already read the fewest keys that their indexes allow.
