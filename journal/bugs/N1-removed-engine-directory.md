# N1: an engine never recovered from the removal of its directory

**Found by** an independent model that tested the disk stores.

**Symptom.** After `DATA_DIR/rows` was removed, the engine reloaded its inputs, but every write failed with ENOENT and was
retried without end.

**Cause.** The directory was created only at the start.

**Fix.** A directory that is not durable is created and locked again before a write. A log server's is not, since it must not
continue without its files.

**Tests.** `create_a_removed_directory_again_only_for_a_cache` in `disk`.

**Cost.** One `stat` per write of a cache.
