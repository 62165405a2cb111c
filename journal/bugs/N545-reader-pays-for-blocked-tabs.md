# N545: a subject was refused for the unsent results of others

**Found by** an independent model that tested the promises.

**Symptom.** 20 tabs of 20 subjects stopped reading, each before another delta of 6 MB of a shared view. The subject of a tab that read everything got
`rate_limited` for those 120 MB.

**Cause.** A shared delta counted toward its last reader, and a shared fetch answer toward its first, until every cursor and socket had dropped the buffer.

**Fix.** Each cursor and each socket has a charge of its own. A buffer, identified by its address, counts once toward each subject that holds it, and once
toward the total.

**Rejected.** Counting a buffer with several subjects only toward the total: two subjects together could then hold any amount.

**Test.** `charge_a_shared_buffer_only_to_the_subjects_that_hold_it`.

**Cost.** Two hash map updates per reader of a fetch answer or of a delta from 16 KiB, and two at its release. If a shared buffer exceeds the free bytes,
every blocked holder is refused, and not only one.
