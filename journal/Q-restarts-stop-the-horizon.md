# Frequent restarts keep the horizon still (open)

**Found by** a model that tested the log under faults.

**Symptom.** While no leader's process is older than `--retention`, nothing expires, and the log's disks grow. Nothing is lost.

**Cause.** A server measures the age of records on its monotonic clock, and keeps those samples only in memory.

**Fix.** None was tried. A server could journal its samples with their ages, which stay lower bounds across a restart.
The records' wall clock times would let a clock jump shorten the retention.

**Test.** `scenarios::advance_the_horizon_although_no_process_outlives_the_retention` is the expected failure.
