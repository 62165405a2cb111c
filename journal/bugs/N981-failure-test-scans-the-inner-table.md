# N981: the failure test of a nested subquery read all inner rows for each outer row

**Found by** an independent model that tested an attempt to fix [N80](N80-nested-condition-error.md), which caused it.

**Symptom.** With two fallible subqueries with claims below `OR`, 500 outer rows and 50,000 inner rows, the first result took 20 s instead of 0.04 s.

**Cause.** A second subquery searched for a row on which the first would fail. It found none, so it never stopped early, and it could not use a fallible key.

**Fix.** The attempt was reverted.

**Test.** `scan_the_table_of_a_fallible_nested_subquery_once` in `sql`.

**Cost.** The forms of N80 that the attempt covered are open again.
