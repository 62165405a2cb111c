# Does use level off under a steady load?

## The problem

At full size, with deletes balancing inserts, the engines' disks grew from 72 to 114 GB in 7 minutes, their memory from 46 to 60 GiB, and each primary's from 23.4 to 26.2 GiB. An earlier run grew
from 60 to 92 GiB, and from 1.15M to 1.53M gateway views.

## The runs

`livejoin bench --gateways 3 --engines 3 --zones 3 --duration 1800` on three shared cores, sampled by `scripts/sample_usage.py`. From 420 s on, every 270 s had a reconnect of all tabs, a deploy that adds
a query, a failover that loses 2 s, and a SIGKILL of the same engine. Figures are MiB, summed over a role's nodes, and medians of the 5 minutes that end at each time.

The release build of `540a432`, with `--scale 0.01`. None of 24M results was wrong.

| | 5 min | 10 | 15 | 20 | 25 | 30 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Engines, disk | 662 | 952 | 1,244 | 1,391 | 1,550 | 1,678 |
| Engines, resident | 1,053 | 1,143 | 1,219 | 1,247 | 1,267 | 1,312 |
| Gateways, resident | 171 | 182 | 186 | 186 | 189 | 189 |
| Gateways, number of views | 11,070 | 11,267 | 12,244 | 12,476 | 13,001 | 13,279 |
| Log servers, disk | 934 | 1,132 | 1,297 | 1,353 | 1,396 | 1,438 |
| Log servers, resident | 598 | 765 | 886 | 968 | 950 | 967 |
| Primaries, resident | 858 | 1,047 | 1,093 | 1,145 | 1,161 | 1,197 |

A debug build with the memory fixes of engines and gateways, but not that of the old bases, with `--scale 0.004`. None of 8M results was wrong.

| | 5 min | 10 | 15 | 20 | 25 | 30 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The two engines that never restart, disk | 182 | 218 | 280 | 313 | 326 | 332 |
| The third, disk | 110 | 146 | 188 | 224 | 259 | 292 |
| Engines, allocated; resident | 297; 743 | 354; 812 | 350; 815 | 359; 830 | 381; 853 | 386; 862 |
| Gateways, allocated; resident | 14; 162 | 16; 170 | 16; 172 | 17; 165 | 17; 164 | 17; 167 |
| Gateways, number of views | 4,509 | 4,620 | 4,964 | 5,132 | 5,290 | 5,388 |
| Log servers, disk | 466 | 544 | 652 | 647 | 658 | 660 |
| Log servers, allocated; resident | 187; 501 | 203; 622 | 206; 706 | 212; 757 | 209; 842 | 202; 854 |
| Primaries, allocated; resident | 297; 540 | 399; 629 | 502; 797 | 525; 849 | 528; 851 | 530; 865 |

## After the fixes

An optimized build of `69cfdd9d`, with `--scale 0.01` and the same faults, on two cores of a heavily loaded machine. None of 24.7M results was wrong. The sampling started 8 minutes late.
Each figure is the median of one cycle of faults, which ends at about that time.

| | 13 min | 17 | 22 | 26 | 30 | Levels off |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| The two engines that never restart, disk | 765 | 826 | 862 | 913 | 921 | In the last cycle only |
| The third, disk | 404 | 500 | 592 | 680 | 755 | **No:** [U44](bugs/U44-old-bases-across-restarts.md) |
| Engines, allocated; resident | 679; 1,189 | 704; 1,201 | 719; 1,178 | 735; 1,205 | 736; 1,193 | Yes |
| Gateways, allocated; resident | 33; 167 | 36; 191 | 36; 178 | 36; 163 | 36; 163 | Yes |
| Gateways, number of views | 12,054 | 12,942 | 13,362 | 13,691 | 13,813 | Nearly, at 28% above the distinct views |
| Log servers, disk | 1,320 | 1,385 | 1,404 | 1,424 | 1,444 | **Not shown:** 1.4% per cycle |
| Log servers, allocated; resident | 229; 782 | 232; 789 | 229; 813 | 230; 825 | 226; 850 | Allocated does. Resident grows by 2% per cycle |
| Primaries, allocated; resident | 744; 1,059 | 750; 1,079 | 755; 1,083 | 760; 1,086 | 765; 1,097 | **Not shown:** 5 MiB per cycle, cause unknown |

Views now fall between two reconnects, by up to 460. But the return of all tabs takes 10 minutes, and a reconnect came every 4.5, so this run has as many views as that of `540a432`.

## A run of 52 minutes

An optimized build with the fixes of U44, with `--scale 0.005 --duration 3120` and 11 cycles of the same faults from 150 s on, on two cores of a heavily loaded machine. Each deploy added one query.
None of 21.3M results was wrong. Each figure is the median of the 4.5 minutes that end at about that time.

| | 13 min | 22 | 31 | 40 | 49 | 52 | Levels off |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Engines, disk | 494 | 507 | 533 | 543 | 555 | 557 | Nearly: 1% per cycle, with the engine that restarts |
| Engines, allocated; resident | 387; 809 | 401; 805 | 409; 868 | 419; 885 | 428; 899 | 429; 868 | **Not shown:** allocations grow by 1% per cycle |
| Gateways, number of views | 6,720 | 7,038 | 7,317 | 7,321 | 7,314 | 7,357 | Yes, from minute 31 |
| Log servers, disk; live bytes | 755; 410 | 764; 435 | 810; 442 | 826; 448 | 824; 447 | 830; 441 | Yes, from minute 40 |
| Log servers, allocated; resident | 229; 702 | 222; 766 | 224; 798 | 221; 806 | 227; 834 | 222; 836 | Allocated does. Resident grows by 1% per cycle |
| Primaries, allocated; resident | 547; 834 | 556; 878 | 562; 886 | 564; 912 | 566; 924 | 567; 928 | Nearly: allocations grew by 3 MiB per cycle until minute 31, and then by 1 |

So the log's disks are bounded: their growth was dead blocks, which compaction holds at about a quarter of the live bytes. A leak per commit or per fault would grow at a constant rate, and the
primaries' rate fell to a third, which fits updated rows that are stored uncompressed. The log servers' allocations are constant, so their resident growth is the allocator's. No heap profile was taken, and
the engines' last 1% per cycle has no known cause.

## What grows

| Growth | Cause | Bound |
| --- | --- | --- |
| The disk of the engine that restarts | [A bug](bugs/U44-old-bases-across-restarts.md) | Fixed after these runs |
| The other engines' disks: 407 at first, 767 after 12 minutes, 893 after 30 | One engine's 515 MB by the age of its files, at 23 minutes: 174 from the load, 51 from the minutes of the first failover, when most indexes were built, 34 of older upper layers, and 256 from the last 6 minutes. Those are current layers and the ones that they replaced, which stay for 330 s | By design: upper layers hold a quarter of the rows, uncompressed. The rate of rewrites rises until the bottom layers are rewritten too, which had only begun |
| Primaries | The undo log fills its 128 MiB, and an updated row is stored uncompressed. Freed memory is never returned | `--undo-bytes`, and the size of the rows |
| Log servers | One retention period of changes, and then dead blocks until a compaction | [The reference](../docs/reference/log.md#retention-and-compaction) |
| Log servers' resident memory, with constant allocations | Probably the allocator, which purges only whole huge pages there | About 320 per server from minute 20 of the first run. The second had reached 285, and does not show a plateau |
| Engines' memory | The history and the cache of rows fill. Then it follows the views | Their options, and the pool |
| Views | A tab that resumes on another gateway never returns to its partition's home. Views were constant until the first reconnect, and each one added about 4% | [Fixed](bugs/U44-tabs-stay-away-from-home.md) after these runs |

The full-size runs were shorter than these periods. Their causes are inferred from these runs, and not measured there.

## The log servers' resident memory

A later run had only three log servers and a primary, with a retention of 20 s so that it covers 84 periods. For 28 minutes it overwrote 2 MB/s of 90 MB of rows in one stream. Sampled every 30 s, each
server had 35 to 86 MiB allocated and 156 to 270 MiB resident: on average 205 in the first half, and 217 in the second. It had no readers and no faults, so it does not show a plateau for the second run above.
