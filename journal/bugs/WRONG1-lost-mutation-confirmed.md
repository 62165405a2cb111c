# WRONG1: `livejoin.mutations` confirmed a lost commit

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** After a restore or failover that the log could not rewind, the query had the row of a commit that the results lacked, so `mutate` resolved.

**Cause.** Only `/v1/status` compared an id's version with the schema's upstream forks.

**Fix.** The forks are compiled into the query, so a row disappears with the deploy that marks its version as lost, which precedes the new snapshot. It needs cluster version 13.

**Rejected.** Deleting the rows. That scans up to 20M ids, is not atomic with the deploy, and a later fork could restore them.

**Tests.** `list_no_mutation_of_a_lost_commit_that_the_log_keeps`.

**Cost.** A reload after a restart of PostgreSQL resets the subscription to that query, as it does all others.
