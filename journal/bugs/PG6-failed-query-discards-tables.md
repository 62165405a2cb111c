# PG6: a query that failed for 5 s lost its tables

**Found by** an independent model that tested adoption.

**Symptom.** After a rename was reverted, the query had no result until its unchanged tables were copied again.

**Cause.** A mapping had only the tables of the queries that compile. It kept further columns of those, but no further table.

**Fix.** While any query is refused, `retain_stored_columns` keeps every stored table that is still exact, and those stay published. A deploy compiles all its
queries, and so releases them.

**Test.** `keep_the_tables_of_a_query_that_has_failed`.

**Cost.** The tables of a query that nobody repairs stay replicated.
