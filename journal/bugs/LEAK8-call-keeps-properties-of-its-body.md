# LEAK8, WRONG8: an inlined call had the name, collation and scale of its body

**Found by** an independent model that ran applications from the field on the release.

**Symptom.** `SELECT f() AS team_id` lost its alias if `f` returned a `TABLE`, so a filter on `team_id` bound to the outer column and passed every row (LEAK8).
A result sorted by its body's collation, and `SETOF prices` did not round (WRONG8). `item ->> 'sku'` over `jsonb_array_elements(x) item` was refused (TOOL16).

**Cause.** Each form of call converted its result in its own way, and none consulted the call site.

**Fix.** `binder/signature.rs` derives the name, type and collation of arguments and results for all forms, with assignment casts. Parameters of a string body get the merged
collation of the arguments, and those of `RETURN` or `BEGIN ATOMIC` the default. `SELECT f()` of a row type expanded to columns, and is now refused.

**A wrong guess.** PostgreSQL was expected to sort a set function's column by the declared collation. If it inlines the call, it sorts by the body's, although it compares by the
declared one. So a sort by such a column is refused. Refusing the whole call would also have refused every function over a column with a collation.

**Test.** `functions.rs` and `match_postgres_on_calls_of_generated_functions` in `differential`.

**Cost.** The changes wait for cluster version 13, since they change fingerprints. Until then a query [whose rows depend on the name](T407-renamed-column-stalls-upgrade.md) is refused.
