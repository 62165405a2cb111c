# T503: a lock on the row type of a function stopped all queries

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** A policy called a function that returns `SETOF memberships`. While that table was locked, a restarted source stayed in `connecting`.

**Cause.** The fix of [PG3](PG3-lock-blocks-catalog-read.md) took the relations of a definition from `pg_depend`. Printing also expands row types, which locks their tables in a new backend.

**Fix.** The relations include those of each type in the node tree, also behind a domain or an array. Unlike `prorettype`, the tree has the actual result of a polymorphic function.
Their column names are part of the stored text's key.

**Test.** `serve_every_query_after_a_restart_beside_a_lock_on_the_row_type_of_a_function`.

**Cost.** A read of the catalog scans each node tree with one more regular expression.
