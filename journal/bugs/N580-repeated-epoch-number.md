# N580: a non-voter joined with lost records whose epoch number was repeated

**Found by** the developer of the log, when the fix of [N324](N324-empty-voters-beside-non-voters.md) changed the timing of a simulated test.

**Symptom.** The voters restarted, committed, and were restored from copies with `--accept-data-loss`, all within one second of their clocks.
A non-voter with the lost records returned after the leader had trimmed their indexes. It installed the leader's snapshot and kept its parts,
although they belong to other records than the leader's.

**Cause.** The check of [N102](N102-non-voters-with-lost-records.md) looked for a higher epoch number that starts below the non-voter's head. Both
restarts took their epoch numbers from the same second, so none was higher. A clock that is behind has the same effect.

**Wrong guess.** That the new requests to non-voters had disturbed their own recovery.

**Fix.** The non-voter also compares the id of its newest epoch with that of the leader's epoch at the same version. An id is a hash of the whole history.

**Why it is safe.** It only withholds a join. In a prefix of the leader's log the two ids are equal.

**Tests.** `accepted_losses::rebuild_a_non_voter_with_lost_records_after_the_leader_has_trimmed_their_indexes`, and
`detect_lost_records_whose_epoch_number_is_repeated` in `crates/progress`. It was not reproduced on real processes.

**Cost.** None.
