# N41: the routed copies of one transaction exceed the log's buffer

**Found by** an independent model that checked recorded histories.

**Symptom.** A load of 200 MiB into a table with five routings stopped all commits for good.

**Cause.** A log server keeps the parts of an uncommitted record in memory, and refuses more at 1 GiB. Nothing bounded the copies that
a commit adds for routings.

**Fix.** At 640 MiB of copies the router overflows, as it does for a fan-out. The writer releases its epoch, removes the routings of
the changed tables in its next one, and accepts the repeated commit without them. After 60 s it builds them again, in ordinary small
commits. That time doubles with each overflow, so a slow retry succeeds too. Both writers share this code.

The abandoned parts stay in the servers' memory until another record takes their index. So a server with over 16 MiB of them asks an
idle writer for an empty record.

A snapshot batch with that many copies still made a source reload for good: a suspension names table ids, and each snapshot has new ones.
After any such overflow, a source now stages its snapshots without routings, and backfills them afterwards. `large_copies` in
`crates/simulation` shows that.

**Rejected.** Status 413 would refuse a transaction within the stated limits, and a PostgreSQL source cannot refuse one.

**Test.** `routings::suspend_the_routings_whose_copies_would_make_a_record_too_large` and
`stalls::append_an_empty_record_so_that_the_log_frees_the_parts_of_an_abandoned_one` in `crates/primary`.

**Cost.** Such a transaction gets 503 once from each primary. The affected queries read whole tables until their routings are rebuilt.
