# T305: `finalize-upgrade` ignores an old node that fell silent before all others restarted

**Found by** an independent model that tested the fix of [TOOL4](TOOL4-finalize-ignores-silent-node.md).

**Symptom.** An old gateway was paused, and all other nodes were upgraded. The upgrade was finalized, irreversibly, and that gateway exited when it continued.

**Cause.** Only running nodes remember a failure, and a rolling upgrade restarts all of them.

**State.** Open. The failures would have to be stored. The guide says to compare `livejoin status --all` with the list of nodes.

**Test.** The expected failure `remember_a_failed_node_across_a_restart_of_all_others` among the operations tests.
