# A writer kept the slabs of expired keys

**Found by** an independent model's run at full size, in which each primary grew steadily although deletes balanced inserts.

**Symptom.** At a constant number of rows and idempotency keys, the row store began to grow by 42 bytes per commit, instead of 5.

**Cause.** From position 2^23 on, the row of a key needs one more byte, and so the next size class. About one key in 128 has a hash with a shorter encoding, and stayed in the old class.
An insert went to the slab that had most recently got a free block, so each slab that expiry emptied received a few of those keys, and none was released.

**Fix.** A slab with 16 free blocks keeps taking the inserts until it is full. The same run then grows by 13 bytes per commit after that position. Of those, 8 are the larger block of each key, and end after 330 s.

**Test.** `release_the_slabs_of_a_size_class_that_keeps_getting_a_few_inserts` in `writer`.

**Cost.** A delete from a full slab reads one more slab header.
