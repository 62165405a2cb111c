# `status --check` passes with a dead standby or engine

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A standby and an engine were killed. Some seconds later `livejoin status --check` succeeded.

**Cause.** The collector runs only while someone asks, and reported only the failures that it had watched.

**Fix.** Every node already notes departures from gossip. It now also notes whether the node had announced its shutdown, and the collector
reports the others for the same minute.

**What remains.** After that minute the check passes. No list of expected nodes exists, so a dead node looks like one that was replaced.

**A related report,** that the check fails during an address change, did not reproduce. In the documented order, the check
passed after each restart.

**Test.** `remember_a_failure_but_not_a_shutdown` in `crates/runtime`.

**Cost.** The check fails for a minute after a node is removed without SIGTERM.
