# N811: a row scan stops all commits on half-full disks

**Found by** an independent model that tested the fix of [N670](N670-compressible-overwrites.md), which caused it.

**Symptom.** One stream of 25M to 29M small rows took 45 to 56% of disks of 3 GB. Commits to any table got status 503: four times for 5 to 13 s
during its bulk load, and for 11 s in a rolling restart. The time grows with the stream. Loads of 8 MB were also refused as too large for the disks.

**Cause.** Until a row scan ends, the reserve counts all unmeasured bytes as rows, and after a start those are the whole stream.
A server was ready meanwhile, so a rolling restart left no write quorum with space.

**Fix**, for rolling restarts. A server is not ready while it is low on space and its startup scan is pending. It does not report that scan
as reclaiming space either, so the leader does not wait for it.

**Why it is safe.** The reserve and the messages are unchanged, and a commit still needs a write quorum with space. Commits can use the
scanning server's reserve, as do those that it missed while it was down.

**Failed attempt.** With only the readiness change, commits still stopped for 8 s. For one retention period after a refusal, the leader
waits even for a single full server that is reclaiming space.

**Second fix,** for bulk loads and simultaneous starts. Admitting unmeasured overwrites would restore N670, whose stop is permanent. So a server keeps a sample of up to
8,192 puts of each large stream, weighted by their size. A later change of a sampled key counts as garbage. The sampling runs beside the compaction, and
reads only new blocks. While the garbage is below a sixteenth, and would stay below an eighth if all unsampled bytes were garbage, a merge would write nothing. The
stream then needs no scan and no space for its rows. [A restart keeps that result](N840-ready-without-available-bytes.md).

Scans also no longer count the encoded positions of changes as garbage. After a gap these take 8 bytes, which made a load of small rows look overwritten.

**Why that is safe.** It changes only when commits wait and whether a merge is worth writing. Commits waited for garbage above an eighth before, and still do.

**A regression of the second fix.** Overwrites at 40 MB/s after a load of 43% filled the disks for good, which they had not done before. Commits do not wait for a scan
if the rows already exceed the free space, and a sample overestimates the rows by the headers of their parts. That rule now takes two thirds of a sampled size. On disks of 800 MB,
commits then stopped at 351 MB free or more in four runs, as before the second fix, instead of at 155 to 378 MB.

**Rejected.** A count of distinct keys per block: 200 overwritten rows can be most of a stream's bytes, and it would change the format of the data files.

**What remained.** A large stream of which over a sixteenth is overwritten still needs the scans. Commits wait for them once its rows are nearly as large as the free space,
which is just below the limit of [N103](N103-full-disks-never-compact.md): overwrites at full speed with 37% of the disks stopped commits for 7 s of every 10 s.
[Compressible rows](N942-compressible-rows-are-scanned.md) need fewer overwrites. Commits also wait while two servers without `stream-statistics` sample a stream, as after an upgrade.

**Result** of the first fix. With 872 MB of rows on disks of 1.5 GB, a rolling restart stopped commits for 6.9 s before the fix. Now no gap exceeds 1.5 s (two runs).

**Result** of the second. A load of 29M rows into disks of 1.5 GB stopped commits four times before, for up to 15 s. Now no commit takes 1.5 s (one run each).

**Tests.** `commit_after_each_step_of_a_rolling_restart_with_half_full_disks` and `keep_committing_while_a_bulk_load_fills_half_of_the_disks` in `crates/primary`;
`estimate_the_garbage_of_overwrites_and_deletes_of_any_size`, `reserve_sampled_rows_that_may_fit_once_the_stream_has_garbage` and
`write_nothing_for_small_rows_whose_positions_take_an_eighth_of_their_parts` in `crates/log`.
The expected failure was `keep_committing_while_two_servers_without_statistics_sample_a_stream`.

**Cost.** Such a server becomes ready one scan later: after about 5 s instead of 0.3 s in those runs. Once the free space is below twice a large stream's size, the server reads each
of its blocks once more, and keeps about 400 kB for it. If a loaded stream takes up to 60% of the disks and is then overwritten, commits wait once for its scan.

**Closed** by [merges that free their input](../incremental-merges.md). No commit waits for a scan any longer, and both fixes above are deleted with their unit tests. The expected failure is now a test.
