# N90: an expression index prevents every copy

**Found** by an independent model that tested the PostgreSQL source. A table with an index on an SQL function that calls
`unaccent` failed every snapshot.

**Cause.** The fix of X5 emptied the search path, and the planner parses such a function's body.

**Fix.** The cursor is declared on the role's path, as in `76a3214`. The statement names only a qualified table and its columns.

**Test.** `copy_a_table_whose_index_calls_an_unqualified_function`.

**Cost and limits.** The unqualified names in such a body resolve on the role's path. `COPY` would avoid planning, but has no
bounded fetch.
