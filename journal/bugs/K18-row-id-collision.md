# K18: rows with the same 64-bit id were merged

**Found by** a review of the code. A search over about 2^32 keys with a known secret then reproduced it.

**Symptom.** Two rows whose keys had the same hash counted as one in a view that held both.

**Cause.** Operators compare row ids without the keys, and ids were 64-bit XXH3 hashes. So were the identities of join keys, window
partitions and filled index keys. An engine's store compares the ids of a whole input, where the probability is 3e-4 at 100M rows.

**Wrong guess.** The bug first stayed open, on the assumption that a secret seed keeps a client from finding a pair. It does not: XXH3
multiplies two masked words, and a key can swap the factors. One set of 14,404 keys of 32 bytes, chosen without any secret, had a collision
under 1 of 20 random secrets.

**Fix.** All these hashes have 128 bits. Up to 15 bytes are mapped by a keyed bijection, so integer keys never collide with each other. Longer
input takes SipHash-1-3. The row keys of the protocol have 96 bits. Comparing keys was rejected, since every joined row would carry all of them.

**Tests.** `keep_two_rows_whose_ids_collide` and `distinguish_keys_that_are_chosen_without_the_secret` in `dataflow`.

**Cost.** 8 to 16 more bytes per row in each operator, 8 per index entry on disk, and 5 per key in a message. The `board` benchmark (2,000 projects, 100 commits per record) had
287,000 commits/s at `8807baf` and 296,000 at `5d05f6e`, as medians of three runs whose ranges overlap. The store's format
version is 2. Handles and the order of ties change, so an upgrade resets each subscription once.
