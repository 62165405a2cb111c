# T1301: `up` never became ready if the primaries refused its admin token

**Found by** an independent model that tested the fix of [readiness without an active writer](Q-ready-without-an-active-writer.md), which caused it. No release has it.

**Symptom.** With `--primary-arg=--admin-token-file=FILE`, or an admin token that is no valid header value, `up` logged "waiting for an active primary" forever although one was
active, and never wrote `cluster.json`.

**Cause.** `wait_for_active_writer` requested `/v1/status` with the cluster's admin token, and treated every failure as "no active writer", including status 401.

**Fix.** It reads `livejoin_primary_is_active` and `livejoin_postgres_is_streaming` from `/metrics`, which needs no token. The second gauge is 1 exactly when a source answers `/v1/status`.

Failing on status 401 was rejected: `540a432` starts with these options.

**Test.** `wait_for_an_active_primary_that_has_another_admin_token` in `crates/livejoin/tests/cli.rs`. It times out without the fix.

**Cost.** Each probe encodes one writer's metrics, until the cluster is ready.
