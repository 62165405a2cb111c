# H20: a voter's restart while another was down stopped commits

**Fixed for a clean restart. Open for a crash, for which no safe fix exists with three voters.**

**Found by** a review of the documents, which stated the limit, and shown by an independent model.

**Symptom.** Voter C was down, and voter B got SIGTERM and started on its intact directory. Nothing committed until C returned.

**Cause.** A directory may be an old copy, and C may be the only other voter with a commit. So every start waited for both peers.

**Fix.** A marker of a clean stop proves nothing alone, because a copy has it too. But since [L11](L11-replaced-voter.md), every
process registers with its peers before it votes. The marker now names the stopped process and one peer as its witness. If the witness
has finished its own recovery and knows of no process since, the directory is current. `crates/log/src/consensus/clean_stop.rs` has the
argument.

**Wrong guesses.** This entry began as a proof that no fix exists, which the registration turned out to break. The first design then
let either peer confirm. That loses commits: B restarts through A and commits with it, and later its copy restarts through C, which
was cut off and knows of neither.

**Why a crash has no fix.** Take two runs in which A was cut off for a while, which it cannot tell from slow peers:

1. C dies. B crashes and starts again.
2. B's volume is snapshotted. B and C elect a leader and acknowledge a commit. C dies, and B starts from the snapshot.

A has received the same messages in both, and B's directory has the same bytes. If they commit in the first run, they do so in the
second, where they overwrite an acknowledged commit. Five voters would allow it, but their count is fixed in every stored log.

**Tests.** `clean_stops` in the log's simulation. `lost_quorum::commit_after_a_crash_while_another_voter_is_down` is the expected failure.

**Cost.** One fsync at a stop.

**A variant (T802),** found by an independent model that tested the fix of T5: two voters that get SIGTERM together cannot restart while the third is down. A witness confirms a clean stop only
after its own recovery, since both disks may be old copies. The expected failure is `commit_after_two_voters_stop_together_while_the_third_is_down`.
