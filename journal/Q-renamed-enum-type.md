# A renamed enum takes effect only at the next reconnect

**Found** as a lead by an independent model that tested the PostgreSQL source. A query that casts to the old name kept running, although
PostgreSQL refuses it.

**Cause.** The catalog check covered the labels of a replicated enum, but not its name.

**Fix.** It covers the name and the schema too. An enum that no replicated column has is still read only with the next catalog change.

**Test.** `refuse_a_query_once_its_enum_is_renamed`.

**Cost.** One catalog row per enum in each check.
