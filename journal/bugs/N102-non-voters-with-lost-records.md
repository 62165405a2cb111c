# N102: non-voters kept the lost history after an accepted loss

**Found by** an independent model that tested `--accept-data-loss` with five servers.

**Symptom.** The voters were restored from copies. The non-voters joined with a lost record, acknowledged parts, and exited with `BrokenChain`.

**Cause.** The voters reused a Raft term, so a lost entry had the term and index of a different new one.

**Fix.** A voter joins with a term of at least `lost_timeline << 20`. Raft lets a voter raise its term at any time, and it records a vote
for itself in that term, as after any restart. The non-voter's check then fails, and its conflict names the remedy of docs/reference/log.md.

The script missed two more ways to join. A non-voter that kept running was never checked: at a skipped term it now ignores Raft and
acknowledges no part until it has repeated the check, which to the leader is a loss of messages. And a leader that had trimmed the
checked entry confirmed any: the non-voter now refuses if a later epoch of the snapshot starts below its own head, which no
prefix of the leader's log can show.

**Rejoining.** Applied records cannot be undone, so the non-voter waits for its disk jobs, closes its links, and starts over as after a lost
checkpoint, with a new incarnation. To the other nodes that is a restart with an empty disk. It keeps its files as `retained-*`.

Two non-voters are a write quorum of some shards, so they may hold the only copy of a commit that was not lost. The rebuild therefore needs a leader
that has applied the fork of an accepted loss, and for each shard a voter that holds every part through the end of that leader's log. Later records cannot count this
server's parts: it has acknowledged none since its start, and one that was running first starts again with its files. With six servers a shard has no voter,
and an operator must supply a copy.

**Tests.** In `accepted_losses`: `rejoin_with_non_voters_that_have_lost_records`, and the three after it.

**Cost.** One election if the option is passed to a voter of a running log. The retained files take disk space until an operator removes them.

**Expected failure** for what remains: `rejoin_with_non_voters_whose_shard_no_voter_has`.
