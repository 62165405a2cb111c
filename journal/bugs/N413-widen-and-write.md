# N413: a transaction widens a column and writes to it

**Found** by an independent model that tested the PostgreSQL source.
If the source received the rows before the commit was visible, it kept them rounded or unreadable.

**Cause.** Values were parsed with the length and precision of the visible catalog.

**Fix.** Values are parsed without modifiers, which PostgreSQL has already applied.

**Test.** `keep_the_values_that_an_open_transaction_writes_to_columns_that_it_has_widened`.

**Stored rows.** A table whose revision lacks `has_verified_values`, which was added after this fix, is copied once: `keep_no_rows_of_an_earlier_revision_format`.

**Limits.** `93fa5af` was no release. Its rows are served until a source connects, and if `0a24ba4` has continued its log, nothing identifies them.
