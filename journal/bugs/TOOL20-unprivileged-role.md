# TOOL20: misleading reports and failing commands with the role of the README

**Found by** an independent model that tested the operator's tools.

**Symptom.** A policy began to read an unpublished table, whose queries then waited because "it is being copied". `remove-slot` dropped the slot, and then failed. `dev
--postgres` did not start. At `max_connections`, the status was "No primary is active".

**Cause.** That role does not own the publication. The reason of a table without rows ignores a failed publication, which `livejoin status` only appends. `remove-slot`
counts the kept publication as an error, and `dev` needs one of its own, `livejoin_dev`. All three print the statement for the owner. The last report followed from [PG5](PG5-refused-connection-stops-stream.md), now fixed,
in which the source closed its stream.

**State.** Open. No fix has been attempted.

**Test.** The expected failures `report_no_copy_of_an_unpublished_table_that_a_policy_reads`, `remove_the_slot_with_the_role_of_the_readme` and
`start_with_the_role_of_the_readme` among the PostgreSQL tests.
