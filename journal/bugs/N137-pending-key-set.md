# N137: a restarted gateway refused valid tokens

**Found by** an independent model that tested the clients.

**Symptom.** With a secret and a key set whose URL took 4 s, all 20 tabs dropped their rows with `unauthorized`.

**Cause.** The secret made the gateway ready, and a key set that was never fetched counted as empty.

**Fix.** Until the first successful fetch, a token that needs the set gets `unavailable`.

**Test.** `answer_unavailable_until_the_key_set_is_fetched`.

**Cost.** None.
