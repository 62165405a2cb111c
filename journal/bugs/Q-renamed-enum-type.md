# A renamed enum takes effect only at the next reconnect

**Found** as a lead by an independent model that tested the PostgreSQL source. A query that casts to the old name kept running, although
PostgreSQL refuses it.

**Cause.** The catalog check covered the labels of a replicated enum, but not its name.

**Fix.** It covers the name and the schema too. It also covers an enum that no replicated column has, if its name occurs in the queries.

**Test.** `refuse_a_query_once_its_enum_is_renamed` and `refuse_a_query_once_an_enum_that_no_replicated_column_has_is_renamed`.

**Cost.** One catalog row per enum in each check.
