# N941: a gateway stays cut off after a long restore to other addresses

**Found by** an independent model that tested the fix of [N322](N322-gateway-adopts-empty-log.md). It is older than that fix.

**Symptom.** A backup was restored to other addresses, and the engines restarted with the new list after over 60 s. A gateway with the old list answered
status 503 for all 45 s observed, in 4 of 9 runs. With a downtime of up to 25 s it followed at once.

**Cause,** from the code and a model of the gossip. Its only seeds are the old log servers. In the model, a node that has been without any peer for 8 s is not found
by restarted ones, so the first guess, the 60 s for which dead members are remembered, was wrong. A gateway also retries a departed engine for 30 s, which probably
explains the shorter downtimes. Why some longer ones recover is unknown.

**Open.** Since [N322](N322-gateway-adopts-empty-log.md)'s last fix, a gateway always needs a restart with the new list.

**Test.** The expected failure `rejoin_restarted_peers_without_a_seed` in `crates/runtime`. It had been deleted although the outcome remains, and is restored unchanged.
