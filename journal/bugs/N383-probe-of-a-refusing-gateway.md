# N383: Firefox reconnected up to 60 s late after a gateway's refusals

**Found by** an independent model that tested the clients and guards.

**Symptom.** While a gateway answered handshakes with 503, Firefox kept trying and raised its own delay to 60 s, so the tab stayed stale long after
the gateway was ready.

**Cause.** After six failures the client sends a plain `GET /v1/live` first. The gateway rejected that with 400 before it checked its admission, which
the client took for a gateway that is back.

**Fix.** The gateway checks the admission first, so the plain request gets the 503 too.

**Test.** `answer_a_plain_get_with_the_status_of_a_refused_handshake`.

**Cost.** None.
