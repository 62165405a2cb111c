# N413: a transaction widens a column and writes to it

**Found** by an independent model that tested the PostgreSQL source.
If the source received the rows before the commit was visible, it kept them rounded or unreadable.

**Cause.** Values were parsed with the length and precision of the visible catalog.

**Fix.** Values are parsed without modifiers, which PostgreSQL has already applied.

**Test.** `keep_the_values_that_an_open_transaction_writes_to_columns_that_it_has_widened`.

**Limits.** A row that `93fa5af` stored wrongly stays so until it is updated or its table is copied.
