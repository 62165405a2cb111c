# O5: an unread column restarts decoding

**Found** by an independent model that tested the PostgreSQL source. Beside an old open transaction, all queries waited 15 to 18
s.

**Cause.** Every catalog change ended the session, and PostgreSQL then decoded from the start of that transaction again.

**Fix.** Since `953ba5e`, `CatalogWatcher` compiles the application again while the stream continues.

**Test.** `follow_statements_that_change_no_stored_value_while_other_transactions_are_open`.

**Cost and limits.** None.
