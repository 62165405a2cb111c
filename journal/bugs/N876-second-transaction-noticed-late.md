# N876: a migration's second transaction is noticed late

**Found** by an independent model that tested migrations.

**Symptom.** With 300 queries, results were current 6 to 21 s after the second transaction of a migration, and a broken query failed as late.

**Cause.** While a refusal was delayed, the catalog was read again only after ten times the duration of the last read, and at least 1 s.
[N870](N870-overload-test-stalls-the-stream.md) made that read long.

**Fix.** During that delay, the interval is the read's own duration, and at least 250 ms. The fingerprint cannot replace these reads, since it does not
watch a missing table.

**Test.** `read_the_catalog_again_within_its_own_duration_during_a_migration`.

**Cost.** Until `--migration-timeout`, the stream can wait for catalog reads half of the time.
