# A deploy accepts reordered enum labels

**Found by** an independent model that tested the SQL support.

**Symptom and cause.** A deploy checked only that each old label still existed. Another order changes comparisons of stored values,
which no migration of PostgreSQL can do, and the manual lists it as refused.

**Fix.** The old labels must be a subsequence of the new ones.

**Test.** `read_and_change_schemas` in `crates/sql` has the case.

**Cost.** None.
