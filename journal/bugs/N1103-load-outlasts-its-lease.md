# N1103: a load of over 30 s never ended on an engine that does not own its input

**Found by** an independent model that tested [the states of fetches](../explicit-states.md). The bug is older than they are.

**Cause.** Only a plan extended a lease, and a fetch has no plan until all its inputs are loaded. The expiry cancelled the load, and the fetch started it again.

**Fix.** Every input of a blocked fetch keeps its lease. Keeping only the loading ones would let two slow inputs release each other in turn.

**Test.** `finish_a_load_that_outlasts_the_lease_of_its_input` in `crates/simulation`.

**Cost.** A poll in which a lease without a plan expires visits the blocked fetches once.
