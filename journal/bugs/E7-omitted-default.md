# E7: an omitted `DEFAULT now()` column was stored as NULL

**Cause.** The simulated primary evaluates only constant defaults, and `livejoin check` merely warned of the others.

**Fix.** The schema marks the columns whose default only PostgreSQL computes, including those of a domain with a default. An insert that omits one is refused.
Computing `now()` would have left sequences, generated columns and users' functions, so the refusal is needed anyway.

**Limit.** An application of an older build lacks the mark until its next deploy.

**Test.** `refuse_an_insert_that_omits_a_column_with_a_computed_default` in `crates/primary`.

**Independent test.** Another model omitted 16 kinds of column in an insert and a bulk load, among them serial, identity, generated and domain columns. Each got its default or was refused.
