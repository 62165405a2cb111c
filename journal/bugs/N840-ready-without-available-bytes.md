# N840: a rolling restart under fast overwrites stops commits

**Found by** an independent model that tested the fix of N811.

**Symptom.** One stream took 43% of the disks, and another was overwritten at 10 MB/s with a retention of 5 s. In 5 of 6 rolling restarts, commits
stopped for 7 to 17 s.

**Cause.** A start forgot all that the server knew about its streams. So it scanned the large one twice, to measure its rows and to examine it for a merge,
and compacted nothing meanwhile. It became ready between the two scans, when the overwrites had used its available bytes.

**Fix.** The file `stream-statistics` keeps both results for the large streams, so a start needs neither scan. An entry holds while its stream has the
same snapshot and no fewer bytes of parts. The server that stayed at 70 MB free in two runs matches [N926](N926-measurements-starve-compaction.md).

**Why it is safe.** The values decide only when commits wait and when a merge starts, and they are those that the server had before it stopped. A missing or
corrupt file counts as empty. Older programs ignore it.

**Rejected.** Withholding readiness until bytes are available. A server with a smaller disk would then block a rolling restart for good.

**Result.** With 43% of disks of 1 GB, six restarts stopped commits six times before, for up to 15.5 s. Now no commit takes 1.5 s, and each server is ready after 0.3 s
instead of 12 to 19 s (one run each).

**Test.** `keep_committing_when_all_servers_restart_with_half_full_disks_and_overwrites` in `crates/primary`.

**Cost.** One small file, written after each scan of a large stream. The first start after an upgrade still reads those streams twice.

**Superseded** by [merges that free their input](../incremental-merges.md). The file is gone: a start examines its streams again, while commits and the merges of smaller streams continue. The test is unchanged.
