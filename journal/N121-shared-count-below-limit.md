# N121: a shared count below a `LIMIT` makes a bulk insert quadratic (open)

**Found** by an independent model that tested the fix of H12. The top 10 of 1,000 rows were ordered by `points / (SELECT count(*) ...)`.
A load of 10,000 rows was delivered after 40 s, and after 0.3 s without the outer `LIMIT`. Memory stayed bounded.

**Cause**, from reading the code. `has_repetitive_output` measures only the final output, so an operator that absorbs the changes hides them.

**Fix.** None was tried. The lane could restart once a task's work exceeds a multiple of the plan's rows. No test shows the delay.
