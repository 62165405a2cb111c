# T305: `finalize-upgrade` ignores an old node that fell silent before all others restarted

**Found by** an independent model that tested the fix of [TOOL4](TOOL4-finalize-ignores-silent-node.md).

**Symptom.** An old gateway was paused, and all other nodes were upgraded. The upgrade was finalized, irreversibly, and that gateway exited when it continued.

**Cause.** Only running nodes remember a failure, and a rolling upgrade restarts all of them.

**Fix.** A starting node copies the failed nodes from the report of the log server that has run longest. `540a432` has that report too, without the roles, so a new node of any role replaces
a failure that is inherited from it.

**Remaining.** If all other nodes are down at the same time, none remembers. The log servers would have to store the members, and agree on the departures that one of them has missed.
The guide says to compare `livejoin status --all` with the list of nodes.

**Tests.** `refuse_to_finalize_after_a_rolling_upgrade_beside_a_failed_node` among the operations tests. The expected failure `remember_a_failed_node_across_a_restart_of_all_others` shows the remainder.

**Cost.** One sync and one report per start of a node. A rolling restart no longer clears a failed node from `livejoin status`.
