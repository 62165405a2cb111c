# T6: a gateway that stops as soon as its replacement is ready moves no tab

**Found by** an independent model that tested the core.

**Symptom.** SIGTERM directly followed the new gateway's `/readyz`, and no other gateway was ready. In 10 of 40 replacements, every tab was closed with 1012, and
reconnected. With 2 s in between, none was.

**Cause.** A drain reads its list of peers once, which trails `/readyz` by gossip and by a poll of 250 ms. Without a peer, it closes the connections at the next tick.

**State.** Open. No fix has been attempted. Waiting about 2 s for a peer would also delay each stop of a last gateway that has tabs.

**Test.** The expected failure `move_connections_to_a_peer_that_is_reported_just_after_the_start` in `crates/gateway`.
