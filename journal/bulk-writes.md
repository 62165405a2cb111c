# Bulk writes beyond an engine's memory

## Problem

Nothing slowed an engine's reading of the log. A bulk write took engines with a budget of 400 MiB to 650 MiB, and a full disk grew the
unmerged changes without bound.

## Backpressure

| Option | Judgment |
| --- | --- |
| Stop reading the links to the log | One line, but one tenant's import would delay every view. Not built |
| Drop the input and load it again later | The reader already does that for a lagging input. It ends the input's views, and repeats while the write lasts. Not built |
| **Discard the parts of that input, and fetch them later** | Chosen. A discarded part is a missing part, so the frontier, the exceptions and the failover to another replica already work. It costs 160 bytes per waiting record |

Fetching everything at once after a pause would overflow again, so a throttled input accepts only a window of records. The reader has seen
the size of each part that it discarded, so the window is in bytes.

The input to pause is the one that receives a large record. Choosing the input with the most unmerged bytes would miss an import that is
spread over all partitions. Small records pause only at twice the limit, which a full disk reaches.

## What else was unbounded

| Cause | Change |
| --- | --- |
| A merge sorted all its changes at once, in about four times their size | It sorts in chunks, whose size follows the budget |
| A layer lists the ids of its rows as replaced, since a change has no before-image. After an insert of 5M rows whose compactions lagged, those took 148 MiB | A large layer stores its row ids in order, at 10 bytes each. A large merge scans them, and lists only the ids that it finds. Bloom filters would be smaller, but their false positives add up over 50 layers. Ranges of primary keys would not help random keys |
| Each of the store's 17 threads kept an empty page per size class of the allocator | A thread releases them after each job: 540 to 480 MiB in an engine with few views |
| A search that reads a whole large key outgrew the last 20% of the budget between two samples | Large answers of the store wait while memory is exhausted |
| Above 65% of the budget, eviction ran at its highest rate for as long as that lasted, although it found nothing | It makes two sweeps every 10 s |

## Results

Each engine was in its own cgroup, on an 8-core virtual machine, and held all rows. One run each:

```sh
LIVEJOIN_MEMORY_BYTES_MAX=1GiB scripts/measure_engines.py --cgroup A --cgroup B livejoin -- --engines 2 --scale 0.04 --tab-share 0.25
```

| Rows | Limit | Outcome |
| --- | --- | --- |
| 6.4M in all partitions, 1.5 GB, written in 22 s | 1 GiB | No exit. The engines peaked at 714 MiB each, and delivery p99 was 2.9 ms |

## Known costs

- One transaction is held whole, several times over, so one of 256 MiB needs a budget of a few GiB.
- The log still pushes the parts of a paused input, and sends them again later.
