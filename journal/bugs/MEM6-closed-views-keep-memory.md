# MEM6: closed views kept their memory while their lane had another view

**Found by** an independent model that tested the limits under stress.

**Symptom.** Each of 90 tenants kept a small view open, and opened and closed a large one of the same query. The pool filled up for good.

**Cause.** The operators of a lane keep their rows in shared arrays and hash tables, which never shrink. Besides, eviction followed only the growth of rows, so closing views and
looking up absent keys started no sweep, and an arrangement with over 16,384 rows was never compacted.

**Fix.** An idle lane whose rows have fallen to a quarter of their peak evaluates its views again in new operators, at the same version. That changes no result, and covers every
operator with one rule. Closed views and absent keys start slow sweeps. A large arrangement is compacted once it has a sixteenth of its slots.

**A bug of this fix.** A page can briefly hold several times its final rows, so a rebuilt lane was sparse again, and was rebuilt without end. The differential tests hung on it. A rebuild now
resets the peak when it ends, so only later growth can cause another.

**Test.** `free_the_capacity_of_an_ended_view_beside_a_small_one` in `crates/dataflow`. The seeded schedules there rebuild lanes of a few rows.

**Cost.** The remaining views of the lane wait for one evaluation, of at most a quarter of the rows that it once had.
