# TOOL1: HAProxy kept tabs from the ready gateway

**Found by** an independent model that tested the clients.

**Symptom.** While two of three gateways started or drained, 2 of 30 tabs reached the third.

**Cause.** The file checked only `/healthz`, so those gateways stayed in use, and they had the fewest connections. `leastconn` sent every retry from one to the other.

**Fix.** The check also asks `/readyz`, whose failure stops new connections and keeps open ones. Until it has noticed, ten retries go round all gateways.

**Tests.** `test_keep_connections_and_serve_queries_while_two_gateways_drain`.

**Cost.** Without routes, a restarted gateway refills at the same rate as the others, and no faster.
