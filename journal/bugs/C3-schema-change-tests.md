# C3: two tests of schema changes failed now and then

**Found by** CI.

**Symptom.** `copy_when_a_name_refers_to_another_table` and `never_show_stale_rows_after_a_schema_change` failed in one run.

**Cause.** The first was a wrong answer: [a table that shadows another](../postgres-reloads.md#a-table-that-shadows-another) could be
missed. The second test was wrong. It dropped a primary key and added one in the next transaction. If the source read the catalog
in between, it rightly refused the query, which the test did not expect.

**Fix.** Both are in `953ba5e`. The second test now waits for that refusal, checks its message, and forbids a refusal at any other step.

**Test.** The two tests.

**Cost.** None.
