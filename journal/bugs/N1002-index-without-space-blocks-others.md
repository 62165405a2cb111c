# N1002: an index without disk space blocks the background builds of later inputs

**Found by** an independent model that tested the fix of [N642](N642-replica-lacks-a-deployed-index.md), which leaves this gap.

**Symptom.** A deploy added an index to tables of 90 and 10 MB, on a disk of 300 MiB. After 66 s the small table still had none, although it had the space. With the tables
in the other order, it was built. The delay of a failover that follows was not measured.

**Cause.** A job without space delays all builds, and the retry takes the lowest input, which is the same one.

**Fix.** Only the input without space waits for the retry.

**Test.** `build_the_index_of_a_small_input_beside_one_without_disk_space` in `crates/store`.
