# T2003: one unreadable value made a deploy's copy unequal

**Found by** an independent model that tested deploys.

**Symptom.** One row had a two-dimensional array in a column that a query read. A deploy of a further column stalled the table's unchanged queries for 7.9 s, with 1.5M rows, as in [N522](N522-copy-resets-connected-tabs.md).

**Cause.** Any column that may have an unreadable value counted as possibly different in the new copy.

**Fix.** The marker of such a value depends only on its text. A copy is now unequal only if it or its predecessor has omitted a value of a row above 120 MiB, or has a stale generated value.

**Test.** `continue_an_input_with_an_unreadable_value_across_its_copy` among the PostgreSQL tests.
