# `livejoin subscribe` showed old rows as current

**Found by** an independent model that tested the product, as a lead.

**Symptom.** While the primary or the gateway was stopped, neither the table nor the JSON lines showed that the rows were old.

**Cause.** The Rust client ignored `stale` and `current`, and did not report a lost connection.

**Fix.** The client keeps the staleness. The table is marked `STALE`. A stale JSON result has the member `stale`, as in
`POST /v1/query`, and each change of the staleness is logged to standard error.

**Failed attempt.** Printing the result again at each change broke a script that takes the next line for the next result, and would
have changed what `--count` counts.

**Test.** `report_staleness_while_the_primary_or_the_gateway_is_frozen`.

**Cost.** None.
