# N970: after a deploy that reads a further column, every catalog read makes its table wait

**Found** by an independent model that tested the fixes of migrations.

**Symptom.** With a lagging stream and migrations of another table, deliveries took up to 24 s.

**Cause.** The fix of [N872](N872-early-drop-column.md) compares fingerprints, which include a table's `original_id`. A new mapping lacked the deployed one.

**Fix.** A mapping takes `original_id` from the deployed schema.

**Test.** `delay_no_query_at_a_catalog_read_after_a_deploy_that_reads_a_further_column`.

**Cost.** None.
