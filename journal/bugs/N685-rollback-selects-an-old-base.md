# N685: after a rollback, a resume used an old base and was reset

**Found by** an independent model that tested the fix of [N524](N524-further-column-expires-tokens.md).

**Symptom.** A deploy stopped reading a column of an input of 200 MB, 40 MB were written, and the deploy was rolled back. A token of 8 s got an `expired` reset.

**Cause.** A read preferred any base with all columns of the application. That was the one retired at the first deploy, and over 32 MiB of changes followed it.

**Fix.** A base with the columns of the read's plans is used if it is newer.

**Test.** `resume_from_the_newest_base_after_a_rollback_restores_a_column` in `crates/simulation`.

**Cost.** Such a read takes no later requests.
