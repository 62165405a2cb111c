# C2: a query right after its deploy was unknown

**Found by** CI.

**Symptom.** `add_a_routing_under_load_and_rewind_to_before_it` got `Null` where it expected `[[514]]`.

**Cause.** The answer was the error `unknown_query`, which has no `rows`. The gateway bound a one-shot query before it waited for
`minimum_version`, and had not yet learned of the deploy. It is the first half of A23.

**Fix.** Since `953ba5e`, a query that does not bind waits for its `minimum_version`, and is then bound again.

**Test.** The test above, and those of A23.

**Cost.** An unknown query with a future `minimum_version` is refused only once that version is reached.
