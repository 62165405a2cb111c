# N42: a move of large rows costs the primary its lease

**Found by** an independent model that checked recorded histories.

**Symptom.** An update that moved 3,000 rows of 200 kB deposed the primary twice, and gave every request 503.

**Cause.** A slice of a transaction was bounded by its rows, so one slice copied hundreds of megabytes without a heartbeat.

**Fix.** A slice also ends after 1 KiB of copies per allowed row. Stored parts of the oldest record now count as progress for
`--quorum-timeout`, so a large record on a slow link causes no 503 either.

**Test.** `routings::copy_large_rows_in_several_polls` and `stalls::wait_for_a_large_commit_while_the_log_stores_its_parts` in
`crates/primary`.

**Cost.** None.
