# N104: one transaction that does not fit on the disks blocks all commits

**Found by** an independent model that tested the fix of H19, before which the servers would have exited.

**Symptom.** After a load of 120 MB onto three empty disks of 200 MiB, a small insert got status 503 for 60 s. No server reported a lack of space.

**Cause,** from the code. A server drops the parts that do not fit, and the writer abandons a record only if a server is unreachable.
`Admission` reports only when no bytes are available.

**Fix.** A server that drops parts logs that, reports `is_out_of_disk_space`, and sends `PartsDropped`. If a record above 4 MiB thereby has no
write quorum, the primary answers its requests with 503 and the cause, and releases its epoch. The next record deletes the stored parts.

**Why it is safe.** A writer may end its epoch at any time, and 503 leaves the outcome open. The new response acknowledges nothing.

**Rejected.** A PostgreSQL source would only send the same transaction again, so it keeps waiting. So do small records: with more than three
servers, every full disk would otherwise end one epoch after another.

**Tests.** `disk_space::abandon_a_transaction_that_does_not_fit_on_the_disks` in `crates/primary`, and
`full_disks::continue_or_report_when_one_record_does_not_fit`.

**Cost.** The requests that were queued behind the transaction get 503 once.
