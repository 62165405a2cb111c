# N993: after a pause, an old update can precede `stale`

**Found by** an independent model that checked a record of clients' messages under faults.

**Symptom.** A gateway and one of its engines paused together for 4 s. In 6 of 16 pauses, tabs then got one update that was 4 s old, and `stale` or a current update about
100 ms later. With only the gateway paused, it occurred in none of 10.

**Cause.** By the code, the gateway checks the lag on every second tick. The first tick after a pause can skip that check, and the queued updates are then sent.

**Fix.** A version's age is compared when its `update` or `subscribed` is written. A first result whose lowest possible version has become stale while it waited is answered at
a current one, if its views have reached that.

**Test.** `report_staleness_before_the_first_update_after_a_pause` in `crates/gateway`. The simulation checks every such message.

**Cost.** A binary search of at most 300 checkpoints per message.
