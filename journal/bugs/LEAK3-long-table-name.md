# LEAK3: a long or escaped table name skipped all policies

**Found by** two independent models that compared row level security with PostgreSQL's.

**Symptom.** A query that spelled a table with over 63 bytes, or as `U&"..."`, got every row. A subscriber role of over 63 bytes had no restriction at all.

**Cause.** The source selected restrictions by its own notion of a word. The binder truncated and unescaped the name, found no restriction, and took that for "unrestricted".

**Fix.** The source uses the binder's tokenizer, each role has an entry for each relation, and a missing entry [refuses the query](../name-resolution.md). The role's name is the catalog's.

**Tests.** `resolve_each_name_as_postgres_does_or_refuse_its_query`, `refuse_a_query_without_any_answer_that_it_depends_on`, `apply_the_privileges_of_a_role_whose_name_is_truncated`.

**Cost.** The stored application also lists each identifier, and the unrestricted relations.
