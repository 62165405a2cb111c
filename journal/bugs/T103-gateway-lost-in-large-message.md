# T103: a gateway that was lost during a large message left old rows current

**Found by** an independent model that tested the clients.

**Symptom.** Both clients showed their rows as current for over 60 s after the loss of a link during a message of 2 MB.

**Cause.** The allowance for an announced message extended the only timeout. Python also forgot the allowance after any small message.

**Fix.** The rows become stale at the ordinary timeout, while the client keeps waiting.

**Test.** `is given time for a large message that it announced, while its rows are stale`, and `test_mark_the_rows_while_an_announced_message_is_overdue`. A related delay has `a token function that hangs does not delay a reconnect with the valid token`.
