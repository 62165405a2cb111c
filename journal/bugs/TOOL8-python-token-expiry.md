# TOOL8: a token's expiry during a resume ended a Python subscription

**Found by** an independent model that tested the clients.

**Symptom.** With paused engines and tokens of 5 s, `subscribe` raised `unauthorized`.

**Cause.** A token counted as accepted only after a result.

**Fix.** The answer to `describe` shows that it is accepted. After any accepted token, an expired one is retried too.

**Test.** `test_keep_the_rows_and_the_token_while_a_resume_is_refused_or_its_token_expires`.
