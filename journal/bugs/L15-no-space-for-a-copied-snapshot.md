# L15: a returning log server had no space for a peer's snapshot

**Found by** the developer of [merges that free their input](../incremental-merges.md), which let a busy stream take over half of a disk.

**Symptom.** One stream took 60% of disks of 700 MiB. A server was down for 12 s, at a retention of 3 s. It then filled its disk and exited, and again after each of 19 restarts.
Commits continued on the other two.

**Cause.** A copied snapshot replaces the old one only once it is complete, and a copy wrote its files without checking the free space. The segments of an aborted copy
also stayed while any copy was pending.

**Fix.** A received file waits until it leaves the space that compaction needs. After 1 s the server frees the blocks of that shard or stream up to the end of its gap, extends the gap to the first record,
and copies all of it. Otherwise it writes the file only if a flush still fits. Abandoned segments are freed whenever no copy is active.

**Why it is safe.** Both other replicas must have reported that they are complete that far, so two copies remain. The gap precedes the removal of the files in the journal. It is freed once per
repair, so a disk that is too small does not copy forever.

**Rejected.** Freeing only the one stream: its gap would be a second copy beside the shard's, which sends that stream too.

**Result.** In the same run no server exits, over four outages of 12 s.

**Tests.** `replace_old_snapshots_that_leave_no_space_for_their_copies` and `keep_old_snapshots_while_the_third_replica_may_lack_their_rows` in `crates/log`, and
`catch_up_with_a_snapshot_that_does_not_fit_beside_the_old_one` in `crates/primary`.

**Cost.** On such a disk, that shard has two copies instead of three until the server is ready. A server cannot merge meanwhile, so changes that exceed its free space during the copy still fill its disk.
