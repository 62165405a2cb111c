# N324: three empty voters created a log beside non-voters with data

**Found by** the developer of the log, from a tester's lead.

**Symptom.** With five log servers, the three voters started once without their volumes. They created a new log, in which the primary acknowledged
commits. Those would be lost with the return of the volumes.

**Cause.** A starting voter asked only the other voters.

**Fix.** While no voter has a log, each also asks the non-voters. If one holds a log, they wait for an operator, as two empty voters do.

**Why it is safe.** These reports can only delay a voter that has no log. They take no part in the choice of a term or of entries.

**Second fix.** Without non-voters, or while they were down, empty voters still created a log, and confirmed old versions. Their directories equal those of a new
cluster, so only the operator knows which it is: they now wait unless they have `--create-log`. `livejoin up` decides at each start of a process, so a server that loses its
directory under a running `up` waits too.

**Tests.** `lost_quorum::create_no_log_while_a_non_voter_holds_one`, `create_no_second_log_in_the_data_directory_of_up`.

**Cost.** The creation of a log takes up to 1 s longer while a non-voter is down.
