# A late refusal gives 409 for a rewind that commits

**Found by** an independent model that tested the log, by reading the code.

**Symptom.** A valid rewind right after a refused one could get 409, and still discard commits.

**Cause.** A refusal named only the index of its record. The answer to a retransmission of the first fork could arrive after the second
had taken that index.

**Fix.** The refusal names the fork's position, and the writer ignores it for any other.

**Test.** `ignore_a_repeated_refusal_of_an_earlier_fork` in `crates/writer`.

**Cost.** None.
