# TOOL20: misleading reports and failing commands with the role of the README

**Found by** an independent model that tested the operator's tools.

**Symptom.** A policy began to read an unpublished table, whose queries then waited because "it is being copied". `remove-slot` dropped the slot, and then failed. `dev
--postgres` did not start. At `max_connections`, the status was "No primary is active".

**Cause.** That role does not own the publication. The reason of a table without rows ignores a failed publication, which `livejoin status` only appends. `remove-slot`
counts the kept publication as an error, and `dev` needs one of its own, `livejoin_dev`. All three print the statement for the owner. The last report followed from [PG5](PG5-refused-connection-stops-stream.md), now fixed,
in which the source closed its stream.

**Fix.** Such a table waits because "it is not in the publication". `remove-slot` succeeds once the slot is gone, since nothing else retains WAL, and still prints the owner's statement.
A slot whose name starts with `livejoin_dev` reads the publication `livejoin`, if the role can neither create its own nor alter that one. Using the slot `livejoin` instead
was rejected: a later `livejoin up` would refuse it as that of another log.

**Tests.** `unprivileged_role.rs` and `start_with_the_role_of_the_readme` among the PostgreSQL tests.
