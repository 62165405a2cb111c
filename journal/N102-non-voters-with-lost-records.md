# N102: non-voters kept the lost history after an accepted loss

**Fixed: such a non-voter no longer joins. Open: it needs an operator to rejoin.**

**Found by** an independent model that tested `--accept-data-loss` with five servers.

**Symptom.** The voters were restored from copies. The non-voters joined with a lost record, acknowledged parts, and exited with `BrokenChain`.

**Cause.** The voters reused a Raft term, so a lost entry had the term and index of a different new one.

**Fix.** A voter joins with a term of at least `lost_timeline << 20`. Raft lets a voter raise its term at any time, and it records a vote
for itself in that term, as after any restart. The non-voter's check then fails, and its conflict names the remedy of docs/log.md.

The script missed two more ways to join. A non-voter that kept running was never checked: at a skipped term it now ignores Raft and
acknowledges no part until it has repeated the check, which to the leader is a loss of messages. And a leader that had trimmed the
checked entry confirmed any: the non-voter now refuses if a later epoch of the snapshot starts below its own head, which no
prefix of the leader's log can show.

**Why it does not rejoin by itself.** Applied records cannot be undone, so it would have to discard its directory. Two non-voters are a
write quorum of some shards, and with six servers they are all replicas of one, so that could discard the only copy of a commit that was not lost.

**Tests.** `accepted_losses::refuse_non_voters_with_lost_records_until_their_directories_are_empty`, and the two after it.
`accepted_losses::rejoin_with_non_voters_that_have_lost_records` is the expected failure.

**Cost.** One election if the option is passed to a voter of a running log.
