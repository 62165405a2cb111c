# PG1: a paused or lost source kept its locks

**Found by** an independent model that tested the source under faults.

**Symptom.** `ALTER TABLE` waited without a bound for a copy or a catalog read of a paused source, and the application queued behind it.

**Cause.** The source turned all timeouts of the server off, so only its own polling released a lock. A successor ended only the WAL sender.

**Fix.** Every transaction is [a lease of 10 s](../postgres-leases.md), and a successor ends the older backends of its slot. A copy that cannot test whether it blocks others
uses a WAL sender for that, and gives up after 5 s. It used to take a failed test for "no".

**Tests.** `leases.rs` crosses 14 kinds of statement with a paused source, dropped packets and a stopped log, before a migration and before a shutdown. It also has `terminate_the_backends_of_a_paused_predecessor`,
`renew_the_leases_of_a_snapshot_that_waits_for_a_lock` and `notice_a_blocked_session_during_a_fetch_while_no_connection_is_free`.

**Cost.** A pause or partition of 10 s repeats a running snapshot. Over a Unix socket, a backend that is blocked on its socket is ended only by a successor.
The expected failure is `alter_a_table_beside_a_paused_source_on_a_unix_socket`.
