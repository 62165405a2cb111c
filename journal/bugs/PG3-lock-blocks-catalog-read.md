# PG3: one locked table stopped all queries

**Found by** two independent models that restarted the source and granted roles during a migration.

**Symptom.** While a table with a view or a policy was locked, a restarted source delivered nothing, and a `GRANT` of a role made every table wait.

**Cause.** PostgreSQL locks the tables of a definition to print it, and one statement printed all definitions.

**Fix.** A locked definition [keeps its stored text](../name-resolution.md#locks) if nothing that it is printed from has changed. Otherwise only its queries wait, until the lock ends.

**Tests.** The module `locked_definitions`.

**Cost.** The stored application has each printed text twice. An application of protocol version 12 has no such texts, so the first new source lets the queries of a locked definition wait.
