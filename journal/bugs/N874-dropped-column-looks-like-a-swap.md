# N874: a dropped column beside other changes looks like a swap of names

**Found** by an independent model that tested migrations.

**Symptom.** 2 of 12 migrations with `SET DEFAULT`, `SET NOT NULL` and a `DROP COLUMN` of an unread column copied the table. No row was wrong.

**Cause.** The dropped column's former name is a hidden index entry without a visible name, as the temporary name of a swap is. A column whose catalog row had
two updates that were not heap-only then has the three entries of a swapped one.

**Open.** No fix was implemented. Discounting one entry per dropped column would miss a real swap: after `RENAME a TO x`, `ADD a`, `DROP a` and `RENAME x TO a`,
the indexes of names and of numbers have the same counts as in the harmless case.

**Test.** `follow_a_dropped_column_beside_updates_that_fill_a_catalog_page` is expected to fail.
