# T1401: results show a discarded commit after a rewind during a deploy's reload

**Found by** an independent model that tested moves and standbys. It is fixed. It was a regression of [standby partitions](../standby-partitions.md), and was never released.

**Symptom.** A deploy reads a further column, a rewind discards a commit while the engines load the replacement, and further commits follow. Then 5 to 24 of about 1,000 one-shot answers
above the fork had the discarded row, and open tabs got a `frontier_violation` reset.

**Cause.** Applying a replacement ends the input's views, and then replays the records that arrived during the load. The rewind was deferred, since the partition had no served view.
The later records went straight to the queue and overtook it. Four callers each decided where a record waits, and this one did not know of deferral.

**A second wrong answer in the same loop.** The replay also restarted the input's journal at the fork, but did not write the later records again. So the next interval claimed to hold
all changes since the fork. The correct intervals lacked the new column. An engine that restarted from that base lost the replayed commits: in the simulation, a count was 1 instead of 5.

**Fix.** Every record, rewind and kept change passes through `route_record` in `crates/engine/src/record_routing.rs`. Whatever it does not defer follows the partition's deferred
records into the queue. The replay no longer touches the journal.

**Other paths,** checked by reading. Activation, and with it the catch-up after a restart, and the late parts of withheld streams use `route_record`. A promotion and `make_partition_passive`
take all deferred records of a partition in order. An input becomes passive only without queued or deferred records. A reload discards both.

**Tests.** `apply_a_rewind_before_the_later_records_of_a_replacement` and `restart_with_the_records_that_followed_a_rewind_during_a_replacement` in `crates/simulation/tests/deploys.rs`.
An existing test of that file already produced the wrong order, but checked only the results, which were right there. The backlog now has a debug assertion that no record
overtakes a deferred one, so that test fails without the fix too, and every seed checks the order.
The 400 random seeds still do not reach this case: they pass with the assertion and without the fix. Their tables are small, so a replacement probably loads too quickly.
