# H17: a voter with a full buffer of parts never rejoined

**Found by** an independent model that tested the log.

**Symptom.** A voter was cut off from its peers, but not from the writer, during 1.2 GB of writes. After a restart it was never ready.

**Cause.** Its 1 GiB of pending parts was durable. Recovery requested no entries while that buffer was full, and only those entries
could empty it.

**Fix.** Recovery waits only for its own journal queue, which the disk drains. The entries add at most the inline parts that the peer
has not applied, which the leader bounds.

That was not enough, as the reproduction showed: the voter caught up, but only a journal write started a flush, and an idle log
has none. A large memtable now starts one by itself.

**Test.** `scenarios::rejoin_after_a_restart_with_a_full_buffer_of_parts`, for which the bound became a field of `LogConfig`.

**Cost.** During a recovery, the buffer can exceed its bound by those inline parts.
