# T3802: a restore with PostgreSQL drops the id of the backup's last commit (open)

**Found by** an independent model that followed a lead from the last check of the promises.

**Symptom.** A backup of a log that follows PostgreSQL is restored. After the reload, results include the backup's last commit, but `livejoin.mutations` lacks its row. Earlier commits keep theirs.
By the code, a `mutate` that is still pending then rejects with `outcome_unknown`. No lost commit is confirmed.

**Cause.** Not confirmed. Probably the reload proves only an earlier commit to have survived, and the query excludes the ids above that ([WRONG1](WRONG1-lost-mutation-confirmed.md)'s rule).

**State.** Open. No fix was attempted, since it was found after the last change of the product.

**Test.** The expected failure `list_the_last_mutation_of_a_restored_backup_of_postgres` in `crates/livejoin`.
