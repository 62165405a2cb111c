# N871: `FROM ONLY` a partitioned table returned its partitions' rows

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** `SELECT id FROM ONLY events` returned every row, and PostgreSQL none.

**Cause.** The binder ignored the keyword, and the schema did not record which tables are partitioned.

**Fix.** The schema's names list those tables, from the catalog or from `PARTITION BY` in `schema.sql`. After `ONLY` such a table has no rows, and that
enters the query's fingerprint. For any other table the keyword changes nothing, since tables with inheritance children are refused.

**Test.** `read_no_row_from_only_a_partitioned_table` in `differential`.

**Cost.** A simulated primary's stored application learns of its partitioned tables with its next deploy.
