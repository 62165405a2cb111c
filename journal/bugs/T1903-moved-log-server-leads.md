# T1903: the replacement of a log server at another address could wait forever

**Found by** an independent model that ran the guide's commands.

**Symptom.** The guide said to wait for `livejoin status --check` after the restart of each other log server. That never succeeded while one of them had the old list. If the new server
won the election meanwhile, nothing committed until the operator ignored the guide and restarted the last one.

**Cause.** A log server dials its peers only at the addresses of its own list, which is what fences the replaced machine. Writers and readers took [new addresses](H21-outdated-log-address.md) only
from a leader that they could reach, and so never the leader's own.

**Fix.** A writer that has not reached the leader for one lease takes its address from a server that follows it. So does a reader: with the change of the writer alone, the test still had no commit. The guide now restarts all other
log servers before it waits for the cluster's health. Letting log servers adopt each other's addresses was rejected: a returning machine could then replace its successor.

**Test.** `commit_through_a_moved_leader_while_another_server_has_its_old_address` in `crates/primary`.

**Cost.** None.
