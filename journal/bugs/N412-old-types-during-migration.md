# N412: rows are parsed with old types during the migration timeout

**Found** by an independent model that tested the PostgreSQL source.
While a broken query waited, another table got a wider column or an enum label. 1.25 was stored as 1.3 for good.

**Cause.** The source keeps the previous mapping meanwhile, and applied its modifiers and labels.

**Fix.** As for [N413](N413-widen-and-write.md). A label that the mapping lacks discards the rows of the table, so engines never get one.

**Test.** `keep_the_values_of_types_that_are_widened_while_a_refusal_is_delayed`.

**Cost.** Such a label causes a copy and a reset.
