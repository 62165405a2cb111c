# T2605: tabs were returned and drained to a gateway that was ready but stale

**Found by** an independent model that tested the core. The returns are in no release, and `540a432` drains in the same way.

**Symptom.** A gateway's links from the engines lost half of their packets, or had 8 kbit/s. A healthy gateway returned its tabs there, and their deliveries took 2.9 and 14.4 s.
A drain chose the emptiest gateway although it was cut off from the engines.

**Cause.** A gateway offered to take tabs by its connections, its memory and the engines' saturation alone. Isolation closes its connections, so a failing gateway is also the emptiest.

**Fix.** Each gateway reports one level: steady; recovered within the last minute; 1.5 s behind on every engine; or without an engine that follows the log for 1 s. A return needs a steady home.
A drain uses the ready peers of the lowest level, so a lag that all share does not delay it. A report that refuses tabs also cancels the rest of a pass.

**Tests.** `take_no_returning_tabs_until_a_minute_after_a_lag`, `take_returning_tabs_despite_a_slow_query_or_one_paused_engine`, `skip_a_lagging_peer_unless_all_peers_lag_as_much` and
`cancel_the_moves_to_a_home_that_stops_taking_tabs_during_a_pass` in `crates/gateway`.

**Cost.** Returns pause for a minute after a lag that all gateways share. A drain may fill a steady peer before an emptier one that has recovered.

**Limit.** A drain knows of a fault after about 1.3 s, and a return after up to 30 s. A tab that moves before then shares the fault with the tabs that the gateway already has.
