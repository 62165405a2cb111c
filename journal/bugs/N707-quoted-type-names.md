# N707: `quote_all_identifiers` made `text` an unsupported type

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** With `quote_all_identifiers = on` for its role, a source refused a column of a domain over `text`.

**Cause.** `format_type` then returns `"text"`, which names no known type.

**Fix.** The source turns the setting off for its connections.

**Test.** `resolve_types_if_the_role_quotes_all_identifiers`, on real processes.

**Cost.** None.
