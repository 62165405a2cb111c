# L8: unnoticed corruption of an idle stream

**Found by** a review of the code, and shown by an independent model.

**Symptom.** Two copies of an idle stream each had a flipped bit. Both servers restarted, `status --check` passed, the third disk
was replaced, and the stream was lost.

**Cause.** Nothing read an idle block before a rebuild needed it. `953ba5e` added a scrubber, but its first pass began a minute
after the start. A rolling restart followed by a replacement takes less, and a server that restarts more often was never scrubbed.

**Fix.** The first pass starts as soon as the server has caught up. The minute remains as a bound for one that never does.

The reproduction no longer reached its fault on `953ba5e`: the first flush came after 32 to 53 MiB of journal, by server index, so
its rows were in no data file. The servers now stagger their first flush below 32 MiB instead of above.

**What remains.** Two bits that flip in one block's copies within one pass, followed by the loss of the third disk, are three
concurrent disk faults. A pass takes 3.5 hours per 100 GB, so readiness cannot wait for it.

**Tests.** `corruption::verify_the_blocks_as_soon_as_a_restarted_server_is_ready`, and
`repair_an_unread_block_before_the_other_copies_are_lost`.

**Cost.** Up to 8 MiB/s of reads during the loads that follow a cold start.
