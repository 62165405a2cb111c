# O15: `check` misses a revoked `EXECUTE`

**Found** by an independent model that tested the PostgreSQL source. `check` passed, and `up` never became ready.

**Cause.** `check` never calls `pg_logical_emit_message` or the other functions of a running source.

**Fix.** It tests the privilege on each administration function that a source calls, and prints the `GRANT`.

**Test.** `name_a_revoked_function_privilege`.

**Cost and limits.** None.
