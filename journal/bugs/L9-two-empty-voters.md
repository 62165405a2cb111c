# L9: two voters without their volumes discarded commits

**Found by** a review of the documents, and shown by an independent model.

**Symptom.** Two voters started once with empty directories while the third lagged. Acknowledged commits vanished and their versions
were reused. With the volumes back, the histories conflicted and no server was ready.

**Cause.** Recovery took the report of an empty voter for evidence that nothing newer existed. It was the documented way to continue
after two lost disks, so a mount that failed had the effect of an operator's decision.

**Fix.** A voter with the term 0 waits if another has the term 0 too and any of them knows of a log entry. It copies nothing, and
`/v1/node` names the servers and the remedy. A voter gets a term only in the last step of recovery, so a crash during a copy
does not make it count as intact.

`--accept-data-loss` is the decision. The voter then raises `VoterRegistry::lost_timeline` with [its registration](L11-replaced-voter.md),
which is durable on all voters before it votes. Any leader whose timeline is not above that ends the writer's epoch and appends a
fork before it takes a request. The fork skips 999 timelines, since the lost records may have started some.

**Rejected.** Asking the writer for the fork, as readers do: it may commit first. Continuing without the option if the third is a
leader that never restarted: the other two may have elected another one in a partition.

**Tests.** `lost_quorum` in the log's simulation. `rebuild_two_erased_voters_from_the_third` now passes the option.

**Cost.** Two lost disks need an operator.
