# A shard copy times out on a slow link

**Found by** a model that read the code of the repair.

**Symptom.** Below about 2 Mbit/s, the copy of a stream above 16 MiB started again and again, so its server never became ready.

**Cause.** The sender gives up a copy that the peer has not continued for 60 s. That time included sending an image of 16 MiB.

**Fix.** The time counts only while the link's queue is empty. It decides when the sender frees files, and nothing else.

**Test.** `slow_links::copy_a_stream_whose_every_image_takes_longer_than_the_continuation_timeout` in `crates/log`.

**Cost.** None.
