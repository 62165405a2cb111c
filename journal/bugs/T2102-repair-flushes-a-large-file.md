# T2102: a replaced log server stopped fetching parts that fitted

**Found by** an independent model that tested [merges that free their input](../incremental-merges.md), which caused it.

**Symptom.** Rows within the retention took 66% of disks of 400 MiB. A server with an empty directory stayed unready with thousands of missing parts, until the horizon passed them. No data was lost.

**Cause.** Its fetches outran its flushes, so one flush wrote a file of 90 to 140 MiB. The reserve holds the largest file, and a repair leaves the reserve free.

**Fix.** With less free space than 32 flushes (1 GiB), fetched parts enter the memtable only up to the size of one flush. The others stay missing, and the next pass requests them.
While no write or flush is in progress, further parts are accepted, since only a journal write starts a flush.

**Rejected.** Ignoring large files in the repair's limit: the server would be ready, but unable to relocate them.

**Result.** Nine alternating runs each, three at a time on four cores of a shared machine:

| | Before | After |
| --- | --- | --- |
| Ready within 14 s | 5 | 9, within 4 s |
| Largest data file | 63 to 106 MiB | 34 MiB |

**Test.** `fetch_all_parts_to_an_empty_disk_that_they_fill_to_two_thirds` in `crates/log`.

**Cost.** On such a disk, a peer can send a part several times. That traffic was not measured.

**What remains.** With more free space a repair still writes large files, so a larger disk that it fills to within about 200 MiB can wait for the horizon as before.
The expected failure is `fetch_all_parts_to_a_large_empty_disk_that_they_nearly_fill`.
