# N925: a failed write of a scratch file or a compaction stopped a log server

**Found by** a model that reviewed the fix of [N813](N813-scratch-files-fill-the-disks.md), as a lead. Real servers confirmed it: two of three exited once their
scratch files were links to `/dev/full`, and none does now.

**Symptom.** A log server exited with `cannot write scratch-N: No space left on device`, although no commit depended on that file.

**Cause.** Scans and compactions checked the free space and then wrote. Another writer can take the space in between, and a quota does not show in it.
The failed write also left its temporary file until the next start.

**Fix.** A failed write removes its temporary file. `ENOSPC` or `EDQUOT` then counts as a failed check: the scan takes more passes, and the compaction is postponed.

**Why it is safe.** The file is new, and neither the journal nor a checkpoint lists it. If it exists after the error, the sync of the directory has failed, and the
server still exits. So it does after any failed write of the journal, a flush or a copy.

**Tests.** `scan_rows_although_scratch_writes_fail_after_the_check_of_the_free_space` and
`postpone_a_compaction_whose_write_fails_after_the_check_of_the_free_space` in `crates/log`, and `remove_the_temporary_file_of_a_failed_write` in `crates/disk`.

**Cost.** None.
