# N550: a result of many small rows waited for other tenants' large ones

**Found by** an independent model that tested the delivery promises.

**Symptom.** Another tenant filled a link of 30 Mbit/s. A first result of 1,100 rows and 70 kB took up to 32 s, and one of 1,000 rows under 1 s.

**Cause.** A result above 1,024 rows is encoded in slices, and every such result waited while 4 MiB of large ones were unsent, whatever its size.

**Fix.** While that limit is reached, a result whose estimated JSON is at most 256 KiB is encoded at once, and takes turns with the small results.

**Test.** `answer_a_result_of_many_small_rows_while_large_results_are_unsent` in `crates/simulation`.

**Cost and limit.** One step then encodes up to about 10,000 rows. The resume of a result above 256 KiB still waits as a large result, even if its difference is small.
