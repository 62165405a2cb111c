# T3001: `COLLATE` found another collation than PostgreSQL

**Found by** a review of the name resolution, and confirmed against PostgreSQL under `SET ROLE`.

**Symptom.** In a function with `SET search_path`, `COLLATE sorting` took the collation on the source's path, and so gave another order. `public."en-x-icu"` meant the built-in one. `USAGE` on a collation's schema was
not checked, and nothing noticed two collations that swapped their names.

**Cause.** Collations were looked up by their text in one map, which the source filled on its own search path.

**Fix.** They resolve like relations and types, and are dependencies of their queries. A built-in one on the default path needs no dependency.

**Test.** `resolve_a_collation_on_the_search_path_of_its_function_and_role` and `apply_a_renamed_collation_to_no_other_version`.
