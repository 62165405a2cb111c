# H34: livejoin subscribe never left a frozen gateway

**Found by** an independent model that tested the clients.

**Symptom.** The command printed nothing more after its gateway was paused, although another was healthy.

**Cause.** Its client had no timeout.

**Fix.** Since `953ba5e`, `GatewaySocket` asks for heartbeats, probes after 5.5 s without a byte, and reconnects after 2 s more.

**Test.** `move_subscription_away_from_a_frozen_gateway`.

**Cost.** One heartbeat per 5 s.

**One unexplained failure.** On a machine that also ran other clusters, a gateway's process was gone when the test signalled it. 82 further
runs passed. The test now prints the nodes' log if it fails.
