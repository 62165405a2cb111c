# A16b: a lost commit is confirmed after a restore of copied disks

**Found by** a model that read the fix of [A16](A16-restored-disks.md). The simulation has since confirmed it.

**Symptom.** The log's disks are copied while only the leader has a record. Another writer replaces that record, and its commit is acknowledged. After the copies return,
a `sync` for that lost commit succeeds.

**Cause.** The restored log commits the old record, below the gap that the restart skips. It has the lost commit's version. The same bytes result from an acknowledged
record and one old disk, where that version must be confirmed.

**State.** Open. A gap at every epoch would tell the two apart, and would move the positions at every failover. It has not been built.
[Backups](../../docs/guide/failures.md#backup) and `--accept-data-loss` are not affected.

**Test.** The expected failure `confirm_no_commit_that_is_lost_with_copies_from_a_change_of_the_writer` in `crates/simulation`. Without the uncommitted record, the answer
is `rewound`.
