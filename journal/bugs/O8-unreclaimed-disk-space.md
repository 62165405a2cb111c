# O8: dropped tables, cleared values and repairs keep disk space

**Found by** an independent model that tested the log.

**Symptom.** Each log server kept hundreds of MB for under 1 MB of rows, or several copies of its rows after repairs.

## Dropped tables

**Cause.** The log does not decode the application, and the simulated primary deleted no row of a dropped table or a rejected routing.

**Fix.** Once per second, the primary sends each server the ids that its application lacks (`DropTables`), with that application's
checksum. A server whose applied application matches notes its head. Once the horizon has passed that record, it writes empty snapshots.

**Why it is safe.** The list is a function of a committed application alone, so a deposed writer's list is right too. A dropped id never
returns, since ids only increase and a fork keeps the application. Every version that can still be loaded or rewound to follows the
drop. An empty snapshot supersedes blocks as a merged one does. The PostgreSQL source sends no such list: it stages tables that no
application names, and deletes the rows of retired ones itself.

**Rejected.** Deletes for every row would need the keys after a failover, and could be rewound.

## Cleared values

**Cause.** A merge was due by the size of the new parts or the number of deletes, never by the size of the replaced rows.

**Fix.** A merge counts how many of the stream's largest rows make up a third of its bytes. After more changes than that, the stream is
examined again. A plain count of updates would miss a few large rows among many small ones.

## Repairs

**Cause.** A merge measured garbage after it had removed duplicate parts. Since `953ba5e`, `RowScan::input_bytes` counts every block.

**Tests.** `deploys::free_the_rows_of_a_dropped_table_after_the_retention` in `crates/primary`;
`disk_use::free_a_few_large_values_that_updates_have_cleared` and `merge::tests::rewrite_a_stream_whose_blocks_a_repair_has_duplicated`
in `crates/log`.

**Cost.** One more message in the link protocol, and no change of a stored format. Streams with few large rows are read more often, and
after a restart each changed stream is examined once.
