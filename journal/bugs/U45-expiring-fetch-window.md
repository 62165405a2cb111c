# U45: the window of fetches stopped limiting under overload

**Found by** the developer of [admission](../admission.md), who saw 35,000 fetches in an engine's queue.

**Cause.** A fetch left the window after 200 ms, so that one which waits for an input or a version blocks no other. Beside an overloaded engine every fetch takes longer, so each gateway added 640 per second.

**Fix.** While an engine reports that it is busy, or that 512 fetches wait for their start, at most 512 unanswered fetches leave the window, apart from those whose view is not current there or whose version no engine has reached. An unconditional
limit was rejected: a few tenants with slow searches or future versions could fill it, and keep the other tenants from the engine's fair queue. The windows of standbys do not expire meanwhile. Credit from the engine needs a new message, and has the same problem.

**Test.** `bound_the_unanswered_fetches_of_a_busy_engine_unless_they_wait_for_an_input` in `crates/gateway`.

**Cost.** A busy engine chooses among fewer fetches. The report of a backlog is a new field of protocol 13.
