# U18: a copy reset the subscriptions of its table

**Found by** a model that recorded histories under faults. N91, N22, K19, N874 and U21 had the same effect.

**Symptom.** A source crashed while it applied a large transaction. The table was copied, and its subscriptions were reset, although a crash promises no reset.

**Cause.** A copy kept the table's `original_id` only beside an exact live copy. Otherwise every fingerprint changed.

**Fix.** The id passes to the empty table that stands in during the copy, and from there to the copy, so the log's application carries it across restarts. A fingerprint
still covers the key and the types. Each subscription then resumes, and gets a difference only if the replaced table reproduces its checksum. Comparing the relation
as well would add state and no safety. Routings used the same id to recognize equal rows, and now use `predecessor_id`.

**Test.** `copy_identity.rs`. `check_copied` asserted a reset, and now asserts the switch to the copy. It still compares every result with PostgreSQL's.

**Cost.** Engines evaluate each view once at its past version. The copies themselves remain, with their wait, so the expected failures of N91, N22, K19 and N874 stay.
An engine that restarts during the copy resets a result that has changed ([N151](N151-resume-across-a-copy.md)).

The history checker for PostgreSQL had accepted a reset after a large transaction or a rewrite. It no longer does, and passed a run with four copies.
