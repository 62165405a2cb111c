# N75: the backoff of a blocked primary delays a healthy standby

**Found by** an independent model that tested the fix of [H9](H9-blocked-primary-keeps-lease.md).

**Symptom.** A primary reached only the leader, and a standby started 30 s later. It could not take over for another 75 s.

**Cause.** The timeout quadrupled with each release, although no other writer had tried.

**Fix.** A writer with more than one unreachable server always steps down after 5 s. The backoff protected the servers' memory, but they now
discard the parts of fenced epochs. It remains for a writer that misses one server: that one reaches a quorum of every shard, and a fixed
timeout could keep it from ever finishing a slow transfer.

**Test.** `stalls::step_down_as_quickly_after_a_release_that_no_standby_used` in `crates/primary`.

**Cost.** While a shard has no quorum for any writer, commits to it cause a takeover every 5 s.
