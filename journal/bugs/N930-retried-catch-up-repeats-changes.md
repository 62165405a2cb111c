# N930: a retried catch-up made a later rewind keep discarded rows

**Found by** the simulation, as a needless `expired` reset in seed 719248 of `26ad0b6`. The developer who traced that seed derived the wrong result from its cause.

**Symptom.** An engine restarted from its disk, and lost a link to the log while it fetched the changes since. Resumes from those changes could then be reset.
A rewind into them, while they were in the history, left discarded rows in the results, and later in the base on disk.

**Cause.** The retry starts with the first change again, and the reader appended it to the changes of the first attempt. The newest rows were right. But the engine
does not sort the changes of a single stream, so the positions in its history decreased, and the binary search for a position could end in the second copy.

**Wrong guesses.** The replaced disk and the rewind in the seed's schedule were unrelated. The first scenarios passed, since the search often ends in the first copy.

**Fix.** The reader drops the collected changes of a stream when it sends its request again. The changes of a table with several streams, and those of a resume, were
already sorted by position, which puts a repeated change next to its copy. Batches that went to the store before the retry enter no history.

**Test.** `undo_a_rewind_exactly_after_a_retried_fetch_of_changes` in `crates/simulation`, which had a wrong result without the fix.

**Cost.** None. `76a3214` had no rows on disk, and so not this bug.
