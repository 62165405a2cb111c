# T3702: an added unread column compiles all queries again

**Found by** an independent model that tested the fix of [T2703](T2703-each-wait-compiles-all-queries.md). It is no regression: `540a432` waited 5.8 s.

**Symptom.** With 190 queries under row level security, `ALTER TABLE small ADD unread int` on an empty table left a tab of another table without a commit for 4.4 s, once.
Without the migration, the longest wait was 0.08 s. With 608 queries it was 11.9 s, and 14 s for a dropped column that a query reads. The machine was shared.

**Cause.** `Application::reuse_or_compile` compares whole schemas, so any changed table compiles all queries: on the source, and then on the engines and the gateways.
The delay is about the sum of their CPU times, which were 2.0, 0.8 and 1.0 s.

**Open.** No fix was tried. One would compare, for each query, only the tables and definitions that it depends on.

**Test.** The expected failure `compile_no_query_of_another_table_for_an_added_unread_column` in `crates/sql` counts the queries that are compiled again.
