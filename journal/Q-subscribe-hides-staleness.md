# `livejoin subscribe` showed old rows as current

**Found by** an independent model that tested the product, as a lead.

**Symptom.** While the primary or the gateway was stopped, neither the table nor the JSON lines showed that the rows were old.

**Cause.** The Rust client ignored `stale` and `current`, and did not report a lost connection.

**Fix.** The client keeps the staleness. The table is marked `STALE`, and a JSON result is printed again with or without the member
`stale`, as in `POST /v1/query`.

**Test.** `mark_printed_rows_as_stale_while_the_primary_or_the_gateway_is_frozen`. `keep_subscription_current_while_each_role_restarts`
allowed one line with any rows before the expected one. It now allows only repetitions of the previous rows.

**Cost.** More lines of output, which `--count` counts.
