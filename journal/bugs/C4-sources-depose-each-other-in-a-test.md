# C4: sources depose each other in a reload test

**Found** by repeating the tests with six runs on four cores: `reload_after_a_slot_was_advanced_or_lost_even_if_the_snapshot_is_interrupted`
failed 3 of 12 times, once after 15 epochs.

**Cause,** inferred from that log and not measured. In a debug build with a share of a core, staging one fetch took longer than the lease, and each successor started the snapshot again.

**Fix.** Steps adapt to their duration since `953ba5e`, and a long one now [keeps the lease](H1-long-step-loses-lease.md).
The test is unchanged, and passed six runs beside other tests, three at a time on four cores.

**Cost.** None of its own.
