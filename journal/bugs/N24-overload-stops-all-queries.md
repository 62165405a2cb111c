# N24: an overload that affects one query stops all

**Found** by an independent model that tested the PostgreSQL source. After `CREATE FUNCTION initcap(varchar)`, every session
failed.

**Cause.** The refusal of a deployed query was an error of the session.

**Fix.** The refusal is stored in `Schema::query_refusals`, so every node refuses that query, and those that it guards. The source
tests it again periodically. A deploy is still refused whole.

**Test.** `refuse_only_the_query_that_a_new_overload_affects`.

**Cost and limits.** An optional field in the stored application.
