# N983: an upgrade reset a query with a failure test

**Found by** an independent model that tested an attempt to fix [N80](N80-nested-condition-error.md), which caused it.

**Symptom.** A subscription to a query with two fallible nested subqueries got one `expired` reset in a rolling upgrade. Its rows stayed correct.

**Cause.** The subquery that tested for a failure became an input of an inner join, which probably changed the row keys.

**Fix.** The attempt was reverted, so these queries have their earlier plans.

**Test.** `scan_the_table_of_a_fallible_nested_subquery_once` in `sql` shows that a plan has no such subquery. No test in CI runs this upgrade.

**Cost.** The forms of N80 that the attempt covered are open again.
