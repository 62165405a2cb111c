# T2101: the repair of one data file filled the disk with duplicates

**Found by** an independent model that tested [merges that free their input](../incremental-merges.md). `540a432` has it too.

**Symptom.** 64 streams took 55% of disks of 400 MiB. One server restarted with a missing data file or a corrupt block list. It grew to 399 MiB, exited after 22 s, and again after every start.
No data was lost.

**Cause.** A lost file opens a gap over all records of every shard. The copies added the peer's parts beside the intact ones, and no merge can remove duplicates while a shard has a gap.
[Freeing the old data first](L15-no-space-for-a-copied-snapshot.md) began only once the disk was full of them.

**Fix.** Before a received file waits for space, a job reads the local blocks that overlap it, and removes the parts that they have. Snapshots are unchanged, since a newer one replaces the old one.

**Why it is safe.** No local data is discarded. A part is omitted only if a live block with a matching checksum has it, with the same record, ordinal, timeline and checksum. The loss of that block opens its
own gap, and freeing a shard's old data restarts all copies.

**Rejected.** Omitting blocks with equal headers: replicas flush at different records, so their blocks differ.

**Result.** The finder's four cases are ready at the first check, after 2 s, at 238 to 267 MiB. So are disks that are 75% full, a single stream, and streams with snapshots. One run each, on a shared machine.

**Test.** `repair_a_lost_file_without_duplicating_the_intact_parts` in `crates/log`. Without the fix, 677 kB grow to 934 kB.

**Cost.** Such a repair reads the local parts once, and decompresses the peer's twice. A copy to an empty disk does neither. The peer still sends all data, and parts that are only in the memtable are still duplicated.
