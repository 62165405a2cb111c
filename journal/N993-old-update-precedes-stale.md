# N993: after a pause, an old update can precede `stale`

**Found by** an independent model that checked a record of clients' messages under faults.

**Symptom.** A gateway and one of its engines paused together for 4 s. In 6 of 16 pauses, tabs then got one update that was 4 s old, and `stale` or a current update about
100 ms later. With only the gateway paused, it occurred in none of 10.

**Cause.** By the code, the gateway checks the lag on every second tick. The first tick after a pause can skip that check, and the queued updates are then sent.

**Open.** No fix was tried. The gateway could also check on a tick that follows a pause. Two variants of the pause did not reproduce it in the simulation.

**Test.** The expected failure `report_staleness_before_the_first_update_after_a_pause` in `crates/gateway`.
