# L1: a failover deploys an older release again

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A standby restarted between two runs of `livejoin deploy`. When it took over, it deployed the earlier release from its
memory. That dropped a table with its rows, and removed a guard.

**Cause.** The log stored only the checksum of the directory that a primary had last deployed, and a deploy through the API left it
unchanged. The standby's directory therefore still counted as a pending edit.

**Wrong guess.** Once drops needed `--drop` (L3), the reproduction passed, because its older release lacks a table. With releases that
differ only in their queries, the guard was still removed.

**Fix.** The application stores a `DeployHistory`, which every deploy changes. A writer deploys its directory only if that history is the
one that it first read. [X4](X4-outdated-directory.md) has the rest of the rule, which both writers take from `ApplicationDirectory`.

**Test.** `deploys::keep_a_deploy_that_follows_the_start_of_a_standby` in `crates/primary`.

**Cost.** None beyond that of X4.

**Replaced** by [X4](X4-outdated-directory.md): a writer deploys its directory only into an empty log.
