# T6: a gateway that stops as soon as its replacement is ready moves no tab

**Found by** an independent model that tested the core.

**Symptom.** SIGTERM directly followed the new gateway's `/readyz`, and no other gateway was ready. In 10 of 40 replacements, every tab was closed with 1012, and
reconnected. With 2 s in between, none was.

**Cause.** A drain reads its list of peers once, which trails `/readyz` by gossip and by a poll of 250 ms. Without a peer, it closes the connections at the next tick.

**Fix.** A drain without a ready peer serves its tabs for 2 s more, and moves them as soon as one is reported.

**Cost.** The stop of a last gateway with tabs takes 2 s longer, or 1 s if the engines stop too.

**Test.** `move_connections_to_a_peer_that_is_reported_just_after_the_start` in `crates/gateway`, which was an expected failure. `drain_connections_gradually` and
`drain_an_event_stream_that_awaits_its_first_result` have no peer, so their steps now start 2 s later.
