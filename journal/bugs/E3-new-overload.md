# E3: for 5 s after a new overload, results used the built-in function

**Cause.** Only the probe on a new connection, every 5 s, compared the candidates.

**Fix.** The catalog check of each batch includes `overload_items.sql`, and the probe no longer has them. The complete list would scan every user-defined function and type,
two types for each table. So the check looks up only the built-in names that occur in the queries, and scans the user-defined operators and casts.
A difference makes the source test the queries again. One that a lock keeps from being tested waits.

**What failed.** With only that, the test still failed once. A commit can be decoded before it is visible, and a new function has no `xmax` by which the check could find its
transaction. So a batch that had to wait for visibility is checked a second time.

**Tests.** `deliver_no_commit_after_a_new_overload`, its variant with a locked table, `deliver_no_commit_that_creates_an_overload_and_is_decoded_before_it_is_visible` and
`keep_the_queries_of_other_tables_live_after_a_new_overload`.

**Cost.** The backend's CPU time in µs per prepared check of `examples/boards`, from `/proc/PID/schedstat`. The median and range of five alternating runs of 500
checks, on PostgreSQL 15.20 and a machine with a load of 24.

| Check | No extension | `citext`, `hstore`, `ltree`, `pg_trgm`, `pgcrypto`, `btree_gist` |
| --- | ---: | ---: |
| `0a24ba4` | 492 (385 to 553) | 666 (549 to 783) |
| Without [the detection of shadowed tables](A7-hidden-catalog-changes.md) | 372 (291 to 468) | 541 (394 to 670) |
| The same, with the overloads | 436 (396 to 530) | 746 (549 to 817) |

With a synchronous standby, many batches wait for visibility, and pay for two checks. That was not measured.

**The two remaining cases.** An overload that was dropped again before a check went unnoticed, as did one that was created while no source was connected and a table was locked.
The check now counts the index entries of deleted overloads, and the checkpoint has the overloads' revision and the untested queries: see [proven intervals](../proven-intervals.md).
The tests are `definition_history.rs` and `deliver_no_commit_after_an_overload_that_is_new_to_a_restarted_source_while_a_table_is_locked`. Each such deleted row makes all queries
wait until the source has caught up.
