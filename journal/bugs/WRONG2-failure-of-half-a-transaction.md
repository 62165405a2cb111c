# WRONG2: an error of a half-applied transaction ended subscriptions

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** A large transaction, while an engine and a gateway were briefly paused, ended subscriptions with an error that their query has at no commit.

**Cause.** Rows had to be at or above the fetch's minimum version and the known history, which exclude the versions at which a table waits. A failure was compared only with the
connection's version. A guard's denial had the same gap, if one context stood for both deploys of the wait.

**Fix.** A failure below the lowest version at which its cursor could have delivered rows causes another fetch. So does a denial below a deploy that the gateway has missed.
The tests' model engine reported forks as deploys, and now reports only deploys, as the engine does.

**Tests.** `ignore_a_failure_at_a_version_at_which_its_table_waits` and `ignore_a_denial_at_a_version_at_which_the_table_of_the_guard_waits`.

**Cost.** A revocation that is undone before a missed deploy does not end the subscription. That is [O17](O17-revocation-within-a-record.md): no version without access is sent.
