# N103: full disks never compact once the live rows exceed the reserve

**Found by** an independent model that tested the fix of H19.

**Symptom.** Overwrites of 120 MB of rows filled three disks of 400 MiB. No commit succeeded afterwards, although the overwritten rows
had expired. Nothing is lost. In the scaled-down simulation, a server also exits because it cannot append to its journal.

**Cause,** from the code and the logged free space. The reserve is a constant 48 MiB, and every flushed file has blocks of all streams. The
first merge uses most of the reserve and frees no whole file. Then neither the next merge nor a relocation fits.

**Fix.**

- The reserve holds a merge of the largest stream that can become due, and after it the relocation of any file. A stream counts only until it
  is examined or its merge has not fitted, so rows that are all live can still fill the disk.
- At low space a server merges at an eighth of new bytes instead of a half, but only while a relocation would still fit. Otherwise it relocates
  any file with dead blocks. It measures the space again between two jobs.
- With only that, a server still exited in the simulation. Slow loads kept the replaced files, so each relocation used space and freed none.
  Compaction now waits for their removal, and a full server aborts such loads after 1 s.
- The two servers that finished first let commits fill the third one's reserve. For one retention period after a refusal, commits
  also wait for a full server that is still compacting.

**Why it is safe.** Each change withholds a commit, fails a read that its sender repeats, or chooses another of the existing rewrites.
None changes what a rewrite keeps, or when a commit is acknowledged.

**What remained.** A stream that is larger than the free space cannot be merged, so its disk must be enlarged. A merge that frees its input as it goes
would need snapshots of a part of the keys, in files, loads and copies. That was not built.

**Test.** `full_disks::continue_when_the_live_rows_on_full_disks_exceed_the_reserve`, and `low_disk_space` in `crates/simulation`, which adds other faults.

**Cost.** Commits stop earlier on a nearly full disk. A bulk load of one stream that reaches three quarters of the disk waits for one retention period.

**Closed** by [merges that free their input](../incremental-merges.md), which replace the reserve above. The expected failure
`continue_after_overwrites_of_a_stream_that_takes_over_half_of_the_disks` is now a test.

**Open before `finalize-upgrade`,** since cluster version 12 has no manifests. The expected failure is `continue_without_space_for_a_second_copy_of_a_stream_before_the_upgrade_is_finalized` in `crates/log`.
