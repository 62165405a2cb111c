# N403: a resume read the log without end

**Found by** seed 321980 of the simulation with the simulated primary, on `a009fe2`.

**Symptom.** After a restore, a tab resumed a large, unchanged result from a lost version that had also expired. It got no answer, and
the engine repeated one read of the log.

**Cause.** A resume with the current checksum and timeline counted as unchanged, and bypassed the queue of large results. But a version in a
position gap needs the past result. That was consumed to decide on a reset, and only then did the fetch join the queue. In its turn it had no past
result, read it again, and returned to the start.

**Fix.** A resume bypasses the queues only if its handle is the current one and its version has survived. Its answer is then empty. Any other answer
is computed in the turn in which it is sent.

**Replaced attempt.** Storing the decided reset in the fetch. That added a third state beside those of [N151](N151-resume-across-a-copy.md), and kept the wrong condition.

**Test.** `reset_a_large_unchanged_result_whose_lost_version_has_expired` in `crates/simulation`.

**Cost.** A resume from a lost version waits for the queues, as one after a rewind does.
