# D2, D3, D4 and D8: a source as a guest in the database

**D2. `pg_restore --clean` failed,** because the source created the dropped publication again before the restore did. A source whose publication is missing or replaced now
waits while `pg_restore` is connected to the database, and for `--migration-timeout` while the publication is missing. A timeout alone would fail every restore that takes
longer. Waiting for any session with a DDL lock or a `COPY` would never end beside an application that always has one.
A restore through `psql` has no such name. So the source also waits for each `psql` that was connected when it noticed the drop, until that has held no write lock for 3 s.
An interactive session thus delays a reload by 3 s, and scripts that start later not at all. Tests: `leave_a_dropped_publication_to_pg_restore` and `psql_restores.rs`.

**D3. A table that was absent in a reload's snapshot failed its queries at once.** The reload now uses the stream's `RefusalTimer`, and takes another snapshot every 0.5 s
while that runs. Test: `keep_the_subscriptions_of_a_table_that_is_briefly_absent_during_a_reload`.

**D8. The refusal of a generated column cited a line of an internal query.** It now has only the message. Test: `cite_no_internal_query_for_a_refused_generated_column`.

**D4 is open. `pg_upgrade` from 17 or later refuses the slot,** since it requires that no commit follows the confirmed LSN, and the slot stays before the anchor.
Confirming everything at PostgreSQL's shutdown would leave an ordinary restart without its proof of continuity. The other proof, reading the physical WAL, is not always permitted,
so such servers would reload after each restart. An upgrade changes the system identifier, so a migrated slot would save no copy.
`livejoin remove-slot` drops it beforehand. Test of the command: `remove_the_slot_only_while_no_source_uses_it`.
The expected failure `confirm_every_commit_before_a_clean_shutdown_of_postgres` checks the condition of `pg_upgrade` on any version of PostgreSQL, without running it.
