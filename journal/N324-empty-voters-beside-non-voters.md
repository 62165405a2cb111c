# N324: three empty voters created a log beside non-voters with data

**Found by** the developer of the log, from a tester's lead.

**Symptom.** With five log servers, the three voters started once without their volumes. They created a new log, in which the primary acknowledged
commits. Those would be lost with the return of the volumes.

**Cause.** A starting voter asked only the other voters.

**Fix.** While no voter has a log, each also asks the non-voters. If one holds a log, they wait for an operator, as two empty voters do.

**Why it is safe.** These reports can only delay a voter that has no log. They take no part in the choice of a term or of entries.

**Limits.** A non-voter that does not answer within 1 s is not awaited, so that a log can be created while one is down. Three lost disks are
outside the fault model.

**Test.** `lost_quorum::create_no_log_while_a_non_voter_holds_one`.

**Cost.** The creation of a log takes up to 1 s longer while a non-voter is down.
