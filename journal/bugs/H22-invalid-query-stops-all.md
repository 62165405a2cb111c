# H22: a migration that invalidates one query stops all

**Found** by an independent model that tested the PostgreSQL source. No query advanced until the migration was undone.

**Cause.** A session compiled the application as a whole.

**Fix.** `953ba5e` compiles each query alone (`Mapping::build_partial`). The same mistake remained for overloads: see
[N24](N24-overload-stops-all-queries.md).

**Test.** `fail_only_the_query_that_no_longer_compiles_and_wait_for_a_table_that_cannot_be_replicated`.

**Cost and limits.** The invalid query ends with an error.
