# O4: no critical alert while all nodes of a role were down

**Found by** an independent model that tested the operator's tools.

**Symptom.** All log servers, or all engines, were down, and no critical alert was pending.

**Cause.** The rules compared series that only a running node of that role exports.

**Fix.** `LivejoinLogHasNoLeader`, and the new `LivejoinNoEngine` and `LivejoinNoGateway`, start from Prometheus's own `up`
series. `LivejoinResultsStale` already made the bug's script pass, but it needs a running gateway, so a cluster that was down entirely
still raised only warnings.

**Test.** The last case of `deploy/prometheus/alerts.test.yml`.

**Cost.** None.
