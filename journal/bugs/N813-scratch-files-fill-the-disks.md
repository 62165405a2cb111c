# N813: scratch files filled the disks, and all log servers exited

**Found by** an independent model that tested the log on nearly full disks.

**Symptom.** With 4M keys of 110 bytes on disks with 274 MB free, the first merge or load made all log servers exit with
`cannot write scratch-N: No space left on device`, and again after each restart. So did 10M to 12M small rows with overwrites on disks of 800 MB.

**Cause.** A row scan spilled all keys of its stream, uncompressed, without checking the free space. A merge also kept those files while it
wrote its output, although the reserve counts only the output.

**Fix.** The scratch files of a scan take at most half of the free space beyond the minimum reserve. If the next file does not fit, the scan
deletes its files and reads the stream in several passes, each for a range of hash buckets. It halves that range until the files fit, and a single
bucket needs none. The files are deleted before the first row is emitted.

**Why it is safe.** All changes of a key are in one bucket, and each pass numbers the changes identically. An abandoned pass has marked only changes
that a newer one supersedes. No stored format changes.

**Rejected.** A space check in merges alone: loads spill too, and cannot be skipped. Compressed or hashed keys only move the threshold.

**Result.** No server exited in any of the three cases. With the small rows, which take 35 to 40% of the disks, commits repeatedly waited for space,
for about 30 s at a retention of 40 s. In 1 of 5 runs they had not continued after 72 s, when the run ended. That matches what remains of
[N103](N103-full-disks-never-compact.md), but the cause was not confirmed.

**Test.** `scan_rows_whose_keys_exceed_the_free_disk_space` in `crates/log`.

**Cost.** Each further pass reads the stream again. In a development build on busy cores, a primary with the 4M rows restarted in 18 s with ample
space, and in 15 to 25 s with 84 to 276 MB free. With no space beyond the reserve, a scan needs a pass per 4 to 8 MiB of its key table,
and about 1,024 at most. That case was not timed.
