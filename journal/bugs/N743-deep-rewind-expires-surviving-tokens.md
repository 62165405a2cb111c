# N743: a rewind below the history expires surviving tokens

**Found by** an independent model that tested resumes.

**Symptom.** A tab missed one change of an input of 200 MB. A rewind 100 s later discarded only later commits, but the token got an `expired` reset.

**Cause.** A rewind below the history reloads the input, which removes all its bases, also those from below the fork.

**Fix.** The engine retires those bases, as [after a deploy](N524-further-column-expires-tokens.md). The search for a base now skips those that a fork has discarded or that
have no proof. It used to give up at the first, although an older one was usable.

**Test.** `resume_from_below_a_rewind_that_exceeds_the_history` in `crates/simulation`. On real processes, the token resumes in 0.1 s.

**Cost.** Both copies of a reloaded input stay on disk for 5.5 minutes. A full disk drops the retired one at once, and a restart loses it (N524).

**Before the redesign.** The first version kept one more copy per rewind: 60 MB grew to 604 MB after eight. A rewind now retires nothing while the input has retired bases, so tokens
from between the two reloads expire (`keep_one_retired_copy_across_repeated_reloads` in `crates/store`).
Expected failure: `resume_from_between_two_rewinds_that_exceed_the_history` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
