# X8: the inputs of a generated column reach the log

**Found** by an independent model that tested the PostgreSQL source.
A query read only `right(token, 4)` from a generated column, and every log server's files had the token.

**Cause.** The source stored the inputs in the row, because an update omits an unchanged TOAST value.

**Fix.** Such *private* columns stay in the active source's own rows, and are NULL in what it sends to the log. A source that loaded its rows from
the log lacks them. If an update omits one, it keeps the generated value where no input can have changed, and otherwise copies the table. A deploy
that starts to read a private column copies the table too. Storing a hash of the inputs was rejected, since it reveals a value with few possibilities.

**Test.** `keep_the_unread_inputs_of_an_expression_out_of_the_log`.

**Cost.** One copy of the table after a takeover, for an expression with several inputs of which a private one is TOASTed.
