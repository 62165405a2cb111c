# N680: the changes between two resume tokens aborted both engines

**Found by** an independent model that tested the memory limits.

**Symptom.** Three tabs went offline at different times while 600 MB of a table of 10 MB were rewritten, and reconnected together. Engines with a
budget of 512 MiB failed to allocate memory.

**Cause.** One read serves all waiting resumes of its inputs, and loads every change from the oldest position to the newest. The limit of
[N523](N523-resumes-exceed-the-budget.md) never cancels the oldest read, and refuses one only for its rows.

**Fix.** A read of several positions whose changes exceed the limit is replaced by one read for each half of its range. The range shrinks each time, and a read
of one position gets only the changes after its bases, which the reader limits. No resume is refused, so this also applies with `--in-memory` at any memory pressure.

**Test.** `bisect_a_read_whose_changes_exceed_resume_bytes_max` in `crates/engine`.

**Cost.** Each bisection discards what its read has loaded, and the halves run one after the other. Rows and changes can each reach the limit, and
the changes are copied once when they are sorted.
