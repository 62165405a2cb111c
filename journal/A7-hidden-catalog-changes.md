# A7: three catalog changes give wrong rows

**Found** by an independent model that tested suspected bugs.
A table shadowed another between two checks, a child existed in a session without `track_counts`, or the role's `search_path` changed. Each gave
about 20 wrong results.

**Cause.** The first two leave no visible catalog row, and the third was seen only by the probe every 5 s.

**Fix.** The slot's `catalog_xmin` keeps deleted catalog rows in their indexes, and a scan counts the entries that it visits. A table is copied when
its name gains a hidden entry in a preceding schema, or when its row has changed and `pg_inherits` has a hidden entry for it. Each catalog check also
hashes the role's settings in `pg_db_role_setting`, and a difference ends the session before the batch.

The counts need `track_counts` in the source's own session. The source sets it if its role may, and otherwise stops with the remedy.

**An equal count** hid a second shadowing if an older entry was vacuumed between the same two checks, or if the counted entry was that of an uncommitted
table, which was then committed and dropped. So a count now comes with a lower bound of the transactions that deleted its entries, and with the open
transactions that may have inserted them. Once the horizon of all slots and snapshots passes that bound, or such a transaction ends, any hidden entry counts as new.
A new connection first retires the removable ones, since an older backend may have cached its horizon.

**Reverted attempt.** A further connection looked the names up in its catalog cache, and a miss counted as a shadowing. That found the remaining case, but an
independent model that tested migrations showed two regressions. Unrelated DDL overflows the invalidation queue and empties the cache, so a large table was
never copied (N415). And the connection left none for the copy under a tight limit (N416).

**Tests.** `copy_after_a_table_was_shadowed_between_two_checks`, which replaces a test that expected the stale binding,
`copy_after_an_inheritance_child_of_a_session_without_statistics` and `deliver_no_commit_under_the_former_search_path_of_the_role`.

**Cost.** One small scan per catalog check. Creating a preceding schema in a long transaction copies the tables needlessly.

`copy_a_briefly_shadowed_table_if_the_source_has_no_statistics` and `refuse_a_role_that_cannot_turn_statistics_on` test the setting.

For an equal count, the tests are `copy_after_a_table_was_shadowed_again_while_the_earlier_entry_was_vacuumed` and
`copy_after_a_shadowing_table_that_was_counted_while_uncommitted_is_committed_and_dropped`. While a name has a hidden entry, each check costs one more query.
If the horizon stops between the bound and the deleting transaction, or other DDL was open during the shadowing, the table is copied once more.

**Remaining.** Distrusting the count at every advance of the horizon [copied the table without end](N971-lagging-slot-repeats-copies.md) beside a lagging slot. So after one further copy, the count
is trusted again while that slot lags. `distrust_a_count_after_a_lagging_slot_has_passed_the_deleting_transaction` in `crates/postgres` is expected to fail.
The test of a vacuumed entry now advances the slot three times instead of two, so that it stays outside that interval.
