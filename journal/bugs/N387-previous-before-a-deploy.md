# N387: a one-shot query with `previous` was refused by an older application

**Found by** an independent model that tested the clients.

**Symptom.** A lagging gateway answered 404 for a query that a deploy at or below `previous` had added.

**Cause.** A request that could not be bound waited only for its `minimum_version`.

**Fix.** It waits for `previous` too.

**Test.** `bind_a_one_shot_query_to_the_application_of_its_version`.

**Cost.** An invalid request gets its error only once the gateway has reached `previous`.
