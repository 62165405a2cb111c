# A primary whose list of log servers lacked the leader never became active

**Found by** an independent model that tested the product and suspected it.

**Symptom.** It was ready, and answered every transaction with "this primary is a standby". A reordered list, which it also
suspected, worked.

**Cause.** Its reader took the list of servers from the log, but its writer did so only with an epoch, which only the leader grants.

**Fix.** The writer takes the list when its reader has chosen a log. So do a PostgreSQL source and `livejoin restore`.

**Test.** `acquire_the_epoch_with_a_list_of_log_servers_that_lacks_the_leader`.

**Cost.** None.
