# K18: rows with the same 64-bit id are merged (open)

**Found by** a review of the code. A search over about 2^32 keys with a known secret then reproduced it.

**Symptom.** Two rows whose keys have the same hash count as one in a view that holds both.

**Cause.** Operators compare row ids, which are 64-bit hashes, without the keys.

**Fix.** None so far. The probability is 3e-10 for a view of 100,000 rows, and 4e-7 at the limit of 4,000,000. The hash is
keyed with a secret of the log, so a client cannot search for a pair. Comparing keys would make every joined row carry all of
them. Wider ids change the order of ties, the index positions on an engine's disk, and the row keys of the client protocol,
which have 64 bits too.

**Tests.** `keep_two_rows_whose_ids_collide` in `dataflow`, as an expected failure.

**Cost.** None.
