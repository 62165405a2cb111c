# N743: a rewind below the history expires surviving tokens

**Found by** an independent model that tested resumes.

**Symptom.** A tab missed one change of an input of 200 MB. A rewind 100 s later discarded only later commits, but the token got an `expired` reset.

**Cause.** A rewind below the history reloads the input, which removes all its bases, also those from below the fork.

**State.** Open; no fix has been attempted. The engine should retire those bases, as after a deploy.

**Test.** The expected failure `resume_from_below_a_rewind_that_exceeds_the_history` in `crates/simulation`.
