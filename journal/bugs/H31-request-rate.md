# H31: too many queries caused a reconnect loop

**Found by** an independent model that tested the clients.

**Symptom.** After 1,100 queries were mounted, every connection ended with `rate_limited`, which also stopped the live queries.

**Cause.** Each entry of a `subscribe` counts toward the request rate, and the client repeated all entries on each connection.

**Fix.** Queries beyond the limit on subscriptions fail in the client, and are requested once a slot is free. All other requests are
paced to the gateway's rate, with a burst of 3 s where the gateway allows 5 s. Pacing alone would have been enough for the script,
but 10,000 excess queries would then delay every `sync` by 47 s.

**Test.** "excess queries fail without a request, and are requested once others end" and "requests keep to the gateway's rate".

**Cost.** Requests beyond 600 in a burst wait, where up to 1,000 were sent at once.
