# A feed sent records beyond the range of their batch

**Found by** the log's simulation, in about one of 1,000 seeds, such as seed 388 with three servers.

**Symptom.** A batch whose range ended at one record listed later records. Its effect on a real reader was not examined.

**Cause.** A follower applied records and installed a snapshot in one poll. The snapshot stopped its live feeds at their last sent
record, but left them the records that they had collected since.

**Fix.** A snapshot discards those records.

**Test.** `discard_the_unsent_records_of_a_live_feed_at_a_snapshot`. **Cost.** None.
