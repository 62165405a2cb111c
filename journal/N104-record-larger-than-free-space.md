# N104: one transaction that does not fit on the disks blocks all commits

**Open. No fix was attempted, for lack of time.**

**Found by** an independent model that tested the fix of H19, before which the servers would have exited.

**Symptom.** After a load of 120 MB onto three empty disks of 200 MiB, a small insert got status 503 for 60 s. No server reported a lack of space.

**Cause,** from the code. A server drops the parts that do not fit, and the writer abandons a record only if a server is unreachable.
`Admission` reports only when no bytes are available.

**A fix needs** a refusal of the record, on which the writer fails its transactions and continues.

**Test.** `full_disks::continue_or_report_when_one_record_does_not_fit` is the expected failure. It covers the servers, with a simulated writer.
