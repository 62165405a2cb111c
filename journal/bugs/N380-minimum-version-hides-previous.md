# N380: `minimum_version` disabled `previous` in a one-shot query

**Found by** an independent model that tested the clients.

**Symptom.** A one-shot query with a `minimum_version` below its `previous` was answered below `previous`.

**Cause.** The gateway used `previous` only in the absence of `minimum_version`.

**Fix.** It waits for the higher of both.

**Test.** `answer_a_one_shot_query_at_the_higher_of_its_minimum_and_previous_versions`.

**Cost.** Such a query waits for a delayed input.
