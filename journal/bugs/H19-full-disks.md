# H19: equal disks filled together and stopped the log for good

**Found by** a review of the documents, and shown by an independent model.

**Symptom.** Three disks of 200 MiB filled with overwrites of 4 MB of rows. All servers exited, and exited again after each restart
until the disks were enlarged.

**Cause.** Nothing refused a commit before a write failed. Reclaiming space needs writes itself: an entry that advances the horizon,
a flush, and the output of a merge.

**Fix.**

- Each journal write measures the free space, and each `Pong` reports what exceeds a reserve. The leader refuses records while some shard
  has no write quorum with space. Between two reports it assumes that its peers use as much as it does.
- A server drops parts that do not fit, and closes the writer's link once they would, which makes the writer send them again.
- A server that is low on space flushes without waiting for a commit, deletes its spare journal and trimmed record files, and
  relocates every sparse file.
- A compaction whose next file does not fit is abandoned and tried again later, instead of ending the process.

All of these only withhold an acknowledgement or postpone a rewrite, so none can lose a commit.

**Rejected.** Refusing commits as soon as any server is low would let one disk stop the log. Accepting parts down to the same
threshold as records could block for good, since only a later record deletes the parts of an abandoned transaction.

**What remains.** Another program can still fill a disk at once, and its server then exits. Disks that the live rows fill must be enlarged.

**Tests.** `full_disks` in the log's simulation, and `continue_without_an_operator_after_all_disks_have_filled` with the real writer.

**Cost.** One `fstatvfs` per journal write, and 48 MiB per disk that commits cannot use.
