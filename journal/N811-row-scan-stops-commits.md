# N811: a row scan stops all commits on half-full disks (partly fixed)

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

**What remains.** Commits wait for the scans during a bulk load (3 to 6 s each on disks of 1.5 GB), and when two servers start together.
Only a scan distinguishes inserts from overwrites, and admitting unmeasured overwrites restores N670, whose stop is permanent.
An estimate of the overwritten keys that is kept with each block could replace the scan. None was built.

**Result.** With 872 MB of rows on disks of 1.5 GB, a rolling restart stopped commits for 6.9 s before the fix. Now no gap exceeds 1.5 s (two runs).

**Tests.** `commit_after_each_step_of_a_rolling_restart_with_half_full_disks`, which fails without either part of the fix, and the expected failure
`keep_committing_while_a_bulk_load_fills_half_of_the_disks`, both in `crates/primary`.

**Cost.** Such a server becomes ready one scan later: after about 5 s instead of 0.3 s in those runs.
