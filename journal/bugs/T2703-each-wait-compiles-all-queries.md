# T2703: each wait compiled all queries, and the delay caused the next wait

**Found by** an independent model that tested the clients and PostgreSQL. It is a regression of [proven intervals](../proven-intervals.md): `540a432` waited 3.4 s once.

**Symptom.** With 190 queries under row level security, one `TRUNCATE` of an empty table left a query of another table 12 to 38 s behind, without an end. With 76 queries it waited 6.9 s once.

**Cause.** A wait starts and ends with a deploy record. For each, the source compiled all queries twice on its event loop, and every other node once, at about 2.7 s each.
The next check of the catalog was then over 2 s late, which makes every query with a role wait. A read of the catalog compiled twice more, and so did a standby's check every 5 s.

**Fix.** `Application::reuse_or_compile` shares the compiled queries of an application that the caller already has, if the texts are equal and the schemas differ only in the log's state, such as waits.
Every further field of a schema is compared by default. The source, its standby check, the writers' replicas, engines and gateways pass their previous application.
Not counting the source's own delays as gaps was rejected: a role can change and change back during any delay.

**Result.** The finder's script, with 190 queries, a debug build and a shared machine: the slowest delivery took 0.44 s, with two deploy records. An idle standby takes 0.04 of a core instead of 0.4.

**Tests.** `compile_no_query_for_a_deploy_that_only_changes_waits` and `compile_the_queries_again_only_if_the_catalog_has_changed_for_them`. No test checks that each node passes its application.

**What remains.** A deploy, a copy, or a migration that changes a read table or a definition still compiles all queries, several times in series, and the stream waits for that:
[T3702](T3702-unread-column-compiles-all-queries.md). The wait that follows is short, and ends.
A source keeps up to two further compilations in memory if they differ from the deployed one.
