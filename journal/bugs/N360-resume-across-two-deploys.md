# N360: a deploy below its token ended a resume

**Found by** an independent model that checked recorded histories.

**Symptom.** One deploy changed a query's parameters, and the next one restored them. A resume from after both ended with `invalid_params` on a
lagging gateway. A one-shot query with such a `minimum_version` got status 503.

**Cause.** Only the first binding waited for the request's version. Each deploy then bound the request again, and ended it on an error.

**Fix.** While no link has reached that version, a request that a deploy rejects closes its cursors and is bound again later. A suspended resume had
also lost its token's version, so a run-time error from below the token could end it. It now keeps that version.

**Tests.** `keep_a_resume_through_the_deploys_below_its_version`, `bind_a_one_shot_query_to_the_application_of_its_version` and
`ignore_a_failure_below_the_token_of_a_suspended_resume`.

**Cost.** 8 bytes per subscription, and its token until the first result.
