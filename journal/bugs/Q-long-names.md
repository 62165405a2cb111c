# Names were not truncated to 63 bytes

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** A long alias gave another column name than in PostgreSQL, and a long name did not find the column that
PostgreSQL had truncated.

**Cause.** No identifier was truncated.

**Fix.** Queries compare and return truncated names. A stored schema keeps its declared names, so that deploys and the
primary's API still match them.

**Tests.** `truncate_names_to_63_bytes` in `differential`.

**Cost.** A result column with a longer name is renamed.
