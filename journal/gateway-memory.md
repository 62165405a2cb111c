# What a client may allocate on a gateway

## The problem

[MEM5](bugs/MEM5-uncharged-requests.md): within the documented limits one connection can hold 256 subscriptions of 1.75 MiB each, and 16,384 sockets without a token could hold 750 KiB each.

## Options

| Option | Outcome |
| --- | --- |
| Refuse everything from 90% of the pool | Keeps the budget, but one user locks out all others |
| A fixed quota per subject | Refuses a backend with one token on an idle gateway, and many subjects still fill the pool |
| As much as remains free, as for connections | Each subject halves the rest, so 30 subjects leave nothing |
| Close the largest subject's connections | Ends admitted work, also for a peak that another subject has caused |
| **As much as remains free below 75%, or 1/256 of what remains below 90%** | Chosen. With 1 GiB, over 1,000 greedy subjects are needed before an ordinary tab is refused |

The charges are estimates, and the free bytes are measured. An estimate that is too low by less than a factor of 256 therefore changes who is refused, but does not break the budget. A charge that
replaces another is refused only if it grows or changes its subject; otherwise two subjects could pass connections back and forth with `refresh`, and fill the range of the small ones.

A socket without a subject cannot fail alone. Those share a sixth of the free bytes, and the one that has gone longest without a complete request is evicted. Evicting the largest would let stalled
sockets keep out every request above their size.

## What failed

These ran against a budget of 512 MiB, with one small tenant sending a query every 200 ms.

| Load | First version | Cause, and change | Afterwards |
| --- | --- | --- | --- |
| 60 subjects do not read results of 10 to 40 MB | Peak of 478 MiB; 23 of 119 queries refused | JSON was admitted up to 100% of the pool, and closing sockets kept it for 5 s. Results got the two ranges too, and closing sockets count as evictable | 399 MiB; none refused |
| 120 such subjects get a delta of 10 MB each | **529 MiB**; 20 of 117 refused | The same | 429 MiB; none refused |
| The same clients leave | 459 MiB resident, with 0.6 MiB allocated | mimalloc purges only while it is in use. A gateway now collects after each fall of 32 MiB | The test requires the fall |
| 50 subjects open 640,000 small subscriptions | Every query refused from subscription 262,144 on | The tables of views and cursors doubled, which took the pool from below 75% to over 90% at once. Capacity that has never been written no longer counts | 365 MiB; none refused |
| 6,000 sockets stop within a message of 250 kB | 81 MiB; none refused | | |
