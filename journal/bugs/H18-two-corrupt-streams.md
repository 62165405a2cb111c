# H18: two corrupt blocks and a replaced disk stopped all commits

**Found by** a review of the code, and shown by an independent model.

**Symptom.** Two servers each had a corrupt block, in different streams of one shard, and the third was replaced. No server became
ready, and commits stopped once 32 MiB of records waited for the shard.

**Cause.** A corrupt block opened a gap over its whole shard, and a replica with a gap could be nobody's source.

**Fix.** `953ba5e` had fixed it: a gap names its stream, a copy ends before a damaged stream and continues at another replica, and
the gap of one stream retains no record. The reproduction reaches its fault again since [the first flush is earlier](L8-latent-corruption.md).

**Tests.** `corruption::replace_a_disk_while_the_other_replicas_have_corrupt_blocks_in_one_shard` and
`keep_committing_and_serving_other_streams_while_every_copy_of_one_is_corrupt`.

**Cost.** `Gap` has one more field, in format version 3.
