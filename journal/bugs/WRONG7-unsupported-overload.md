# WRONG7: another overload ran than in PostgreSQL

**Found by** two independent models that compared SQL functions with PostgreSQL's.

**Symptom.** Where PostgreSQL selects a `VARIADIC` overload, or one for a domain, livejoin inlined the one that it supports.

**Cause.** The choice dropped the candidates that livejoin cannot type, and never saw aggregates or a cast in the syntax of a call.

**Fix.** A call is refused if such a rival [can win](../name-resolution.md#options). An overload with the same types in an earlier schema of the path hides a later one.

**Tests.** `refuse_a_call_only_if_postgres_may_select_an_unsupported_overload`, and the overloads of `resolve_each_name_as_postgres_does_or_refuse_its_query`.

**Cost.** livejoin does not know which values belong to a domain, so it also refuses some calls for which PostgreSQL selects the supported overload.
