# N542: a gateway could not open a link over a round trip of more than 200 ms

**Found by** an independent model that tested the promises.

**Symptom.** Open links worked. After a rolling restart of the engines, the gateway closed its connections and stayed unready.

**Cause.** A link without a context was closed 1 s after it was opened. TCP, the handshake and the context take five round trips.

**Fix.** Once TCP has connected, the link has 5 s. The engine still counts as down after 1 s, so views leave it as early as before.

**Rejected.** A longer timeout for every attempt: TCP's backoff would delay the recovery from a partition. Counting the handshake as received bytes: log servers
would take a paused peer for a slow one.

**Tests.** `keep_a_client_through_a_rolling_restart_of_distant_engines` in `crates/gateway`, and `report_a_link_as_accepted_before_its_handshake_ends` in `crates/runtime`.

**Cost and limit.** A partition that begins within a handshake delays the next attempt by up to 4 s. A round trip must be below 1 s.
