# TIME9: views change their engine again and again on busy hosts

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** Without a fault, gateways declared an engine failed 47 times in 100 s, and moved 155,000 views. The hosts took up to 75% of single machines.

**Cause.** An engine loses its routes after 350 ms of silence, and regains them as soon as it is healthy. Nothing remembers how often that has happened. `choose_route`
also reads the previous route from a cache that `invalidate_routes` clears, so a substitute is not kept.

A gateway also counted a pause of its own below 400 ms as the silence of its engines.

**Fix.** A route stays on a working replica until its first choice is [stable](../standby-partitions.md#routes), and survives `invalidate_routes`. The delay of a tick is no silence.

**Cost.** For 30 s after a short pause, the other replicas serve that engine's views, unless they become busy.

**Tests.** `move_the_views_of_an_engine_on_a_busy_host_at_most_twice` in `crates/simulation`, which was an expected failure with 140 moves of 16 views.
`return_to_an_engine_only_30_s_after_its_last_short_pause` and `declare_no_engine_failed_for_a_short_pause_of_the_gateway` in `crates/gateway`.
