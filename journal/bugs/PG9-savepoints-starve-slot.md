# PG9: overlapping savepoints kept a slot from being created

**Found by** an independent model that tested workloads from the field.

**Symptom.** Each `CREATE_REPLICATION_SLOT` failed with "initial slot snapshot too large", so a reload never ended.

**Cause.** A slot's snapshot lists every uncommitted subtransaction, in an array with one entry per connection of the server.

**Fix.** After that error the slot is created without a snapshot. The reload omits every table, and each is then copied beside the stream, with an ordinary snapshot.

**Tests.** `load_the_tables_beside_a_transaction_with_more_savepoints_than_a_slot_snapshot_holds`.

**Cost.** In that case the copy is slower, and routings are built after it.
