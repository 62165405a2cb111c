# T3601: the bases that are kept for resumes made the next deploy drop its inputs

**Found by** an independent model that tested the fix of [T2603](T2603-resume-across-a-further-column.md), which had caused it. It was never released.

**Symptom.** On a disk of 2.1 times the rows, a second deploy of a further column within 330 s dropped 14 of 16 inputs. Unchanged queries were stale for 7 s.

**Cause.** The full disk freed the replaced bases, which made enough room. But the engine gave up every replacement during that same pause of the writes.

**Fix.** A replacement is given up only if the failed write has freed no replaced base. The finder's script then had no dropped input, and a slowest delivery of 0.03 s.

**Test.** `free_the_replaced_bases_before_a_replacement_lacks_room` in `crates/store`. No test checks that the engine asks that question.
