# N810: resumes in round-robin order aborted engines

**Found by** an independent model that tested the attempt to fix [N742](N742-old-resumes-ignore-tenants.md), which caused it.

**Symptom.** Eight tabs resumed together while their views used 56% of the memory budget, and subscriptions ended with `unavailable`. At 62% the
engine aborted.

**Cause.** Eight reads built their operator state at the same time, and no limit counts that state.

**Fix.** The attempt is undone: only the oldest runnable read is evaluated. A read that waits for the disk still lets the next one run.

**Test.** `finish_a_runnable_read_before_evaluating_the_next` in `crates/engine`.

**Cost.** N742 is open again.
