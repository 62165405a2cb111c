# `status --check` passes with a dead standby or engine

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A standby and an engine were killed. Some seconds later `livejoin status --check` succeeded.

**Cause.** The collector runs only while someone asks, and reported only the failures that it had watched.

**Fix.** Every node notes departures from gossip, and whether the node had announced its shutdown. A failure counts until that name returns,
or a new name of that role joins. The collector also takes the list of the oldest member, since its own node may have started later.
A list of expected nodes would be exact, but every change of scale would have to edit it.

**What failed.** The first fix forgot a failure after a minute. Keeping it made a rare error permanent: of 30 simulated nodes, one missed the last
gossip of a leaving node, and counted it as failed. A leaving node now tells every member directly.

**A related report,** that the check fails during an address change, did not reproduce. In the documented order, the check
passed after each restart.

**Tests.** `remember_a_failure_but_not_a_shutdown` and `report_a_failure_until_the_node_returns` in `crates/runtime`.

**Cost.** The check keeps failing after a scale-in without SIGTERM.
