# N130: a query that the gateway refused for its limit was never requested again

**Found by** an independent model that tested the clients.

**Symptom.** With `--max-subscriptions 10`, a page mounted 12 queries before it had connected. Two kept `too_many_subscriptions`
after eight others had ended.

**Cause.** The first requests assume the default limit. Only a refusal by the client itself left a query due.

**Fix.** A refusal by the gateway does so too, once the gateway has stated its limit.

**Test.** "a query that exceeds a lower limit before the description is requested once a slot is free".

**Cost.** None.
