# Frequent restarts kept the horizon still

**Found by** a model that tested the log under faults.

**Symptom.** While no leader's process was older than `--retention`, nothing expired, and the log's disks grew. Nothing was lost.

**Cause.** A server measured the age of records on its monotonic clock, and kept those samples only in memory.

**Fix.** A server journals its samples with their ages, and the next process continues from them. The time since the last such event is not
counted, so the ages stay lower bounds. The event follows the records that it names, so a truncated journal loses both together. It also has the holds
of running backups, since the horizon can now advance before a backup has reconnected. The first event is due after 1 s, and the interval doubles
up to 1/32 of the retention. A process that lives for less than 1 s adds nothing.

The records' wall clock times were rejected, because a clock jump would shorten the retention.

**Test.** `scenarios::advance_the_horizon_although_no_process_outlives_the_retention`, and
`retain_every_record_for_the_whole_retention_across_restarts` for the lower bound. No test covers the restored holds.

**Cost.** A journal write of about 1 KiB every 11 s and after each flush, until all records have expired. Format version 4 has one more event.
