# O7: status requests suppress the 503 of a commit without a quorum

**Found by** an independent model that tested the log.

**Symptom.** While a monitor polled `/v1/status`, a commit to a shard without a quorum got no answer.

**Cause.** Each confirmation of the epoch restarted the timer of `--quorum-timeout`, although it needs only the voters.

**Fix.** A confirmation restarts the timer only if no record is waiting.

**Test.** `stalls::time_out_a_commit_while_the_leader_confirms_status_requests` in `crates/primary`.

**Cost.** None.
