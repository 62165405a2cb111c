# N1102: a one-shot answer aged in the client without `staleness`

**Found by** an independent model that tested [round trips](../round-trip-age.md).

**Cause.** The fix of [N922](N922-overlapping-answers.md) lets answers wait for a repeated request, for 2 s, 4 s or more after the gateway has measured them.

**Fix.** An answer that has waited for 2 s has `staleness`, with the cause `query`. A shorter wait is not measured, like the path to the client.

**Test.** `marks an answer as stale after a wait of 2 s for a repeated request` in `clients/typescript`.

**Second fix.** A shorter wait could still make an answer older than 2 s. An answer now states its `age_ms`, and the client adds all of its own waits:
`state_the_age_of_a_one_shot_answer`, and `marks an answer of age ... as stale once its wait makes it 2 s old`, which replaces the test above.
