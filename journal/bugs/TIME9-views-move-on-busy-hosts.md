# TIME9: views change their engine again and again on busy hosts

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** Without a fault, gateways declared an engine failed 47 times in 100 s, and moved 155,000 views. The hosts took up to 75% of single machines.

**Cause.** An engine loses its routes after 350 ms of silence, and regains them as soon as it is healthy. Nothing remembers how often that has happened. `choose_route`
also reads the previous route from a cache that `invalidate_routes` clears, so a substitute is not kept.

**State.** Open. No fix has been attempted.

**Test.** The expected failure `move_the_views_of_an_engine_on_a_busy_host_at_most_twice` in `crates/simulation`. Ten pauses of 0.5 s cause 140 moves of 16 views, and ten
of 0.1 s none.
