# N404: wrong rows after a rewind, a restore of the log's disks and another rewind

**Found by** the random simulation, in seed 513383 of `5cb998e`.

**Symptom.** A result at the second rewind's version had a change that this rewind had discarded.

**Cause.** A rewind lowers the positions of the discarded updates in an engine's history. If those are merged before their inverse, the base claims to
be valid from the rewind's position on. That was harmless, since its version is discarded. But the restore undid the rewind, so the restarted engine
adopted the base, and found nothing to undo in the second rewind. The first guess was the reused timeline of [A16](A16-restored-disks.md), which the
seed also has.

**Fix.** A base of a discarded version gets no proof, so no later process adopts it.

**Test.** `rewind_exactly_after_a_restore_has_undone_a_deeper_rewind` in `crates/simulation`.

**Cost.** After such a restore, that input is loaded again.
