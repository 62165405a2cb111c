# Snapshots, schema changes and large transactions

[Changing one table at a time](postgres-migrations.md) has since replaced the reload as the remedy for schema changes and large
transactions. The ways of detecting a change still hold.

## Problem

A snapshot is larger than any commit record can be, yet no client may see half of it, also when it replaces rows that
clients are reading. Every record needs a position, and positions are PostgreSQL's LSNs, which we cannot invent. And DDL
can change every row without one replication message.

## Making a snapshot atomic

All three options were weighed by reasoning; only the last was built.

| Option | Assessment |
| --- | --- |
| One commit that holds the difference | Unchanged rows would cost nothing. But a log server keeps the parts of an uncommitted record in memory, up to 1 GiB, and an engine applies a record as a unit |
| Fork to position 0, and load again | The log forks only within its retention, and clients would see an empty database fill up |
| Stage under unused table ids, and switch with one deploy | Bounded memory, no change to the log or downstream, and a deploy already resets subscriptions |

Staged records take the positions after the fork. The fork is needed even if no commit was lost: on the old timeline those
positions would claim commits that the log has not seen. The source writes 1 MiB of WAL before it creates the slot, so the
snapshot's LSN is above all staged positions.

That fails when the database went back further than the log retains, since the log cannot fork there. Positions then get
an offset until the next reload. Writing WAL until the LSN has caught up was rejected, as the gap can be terabytes.

A first snapshot of 2,000,000 narrow rows took 2.1 s, and a reload of them 2.5 s from the lost slot to the deploy (one run,
development build, 32 vCPUs at a load average of about 65).

The same remedy serves a transaction above the memory limit. Its parts could be stored ahead of their record, but that
only moves the limit to the log servers' 1 GiB. The price is a reset, and a copy of tables that did not change. Reloading
one table would need its snapshot aligned with the running stream, and is not built.

## Schema changes

| Option | Outcome |
| --- | --- |
| Watch `Relation` messages | They come only with the next change, and are the same after a rewrite that keeps the type |
| An event trigger that emits a message | Exact and free of per-batch cost, but needs a superuser and objects in the user's database. Used only where nothing else works: see below |
| Poll the catalog | Tried with an interval of 1 s: `never_show_stale_rows_after_a_schema_change` fails with a wrong result, amounts 1 and 2 at a version where they were 100 and 200 |
| Check after receiving each batch, before applying it | Chosen |

At 1,000 commits/s the source makes about 230 checks per second, with a median of 0.76 ms in the server (three columns in
each of two tables, a load average above 50). That is a sixth of a core of the database, and `--commit-interval` trades it
for latency.

The check compares the `xmin` of catalog rows rather than `relfilenode`, which `TRUNCATE` and `VACUUM FULL` change as well.
Some harmless statements, such as `SET DEFAULT` on a replicated column, then cause a reload. Replicating only the columns
that queries read keeps the most common migration, a new column, from causing one.

Partitions are published under their own ids. Under the root's id, truncating one partition would send nothing.

## Changes that are decoded before they are visible

A commit is flushed, and so decoded, before other sessions can see it. Until then it cannot be told from a running
transaction, so a long migration delays every query. We accept the delay over a wrong result. `schema_races.rs` holds a
commit in that state, in a wait for a synchronous standby.

| Option | Outcome |
| --- | --- |
| Wait for all transactions in progress | Not built. An ordinary open write would stall every query |
| Take and release a share lock on each table | The first version. An attach, a concurrent detach, and changes of enums and publications take no conflicting lock, and each was delivered without its effect. It also queued behind a lock that was only awaited |
| Also wait for the `xmax` of some catalog rows, and find inserts through `pg_locks` | The second version (291e524). Right, but with a partitioned table each batch read `pg_locks` and all of `pg_class` |
| Wait for the `xmax` of every compared row, and take no lock | Chosen. `LOCK TABLE`, and a migration that queues behind a long query, no longer delay anything |

Repeating the search until it finds nothing could starve, since the lock queue's fairness is gone. The check waits only for
the transactions that it found first: later ones commit above the batch.

| Version of the check | Round trip in a tight loop, ms (three medians of 2,000, loaded machine) |
| --- | --- |
| Share locks, then the fingerprint | 0.06 to 0.10 |
| Pending writers and the fingerprint in two statements | 0.23 to 0.27 |
| Both in one statement, which is repeated only after a wait | 0.13 to 0.19 |

The benchmark was repeated with the last version, at a load average of 59 to 114, in three alternating runs of 5 s steps.
With unthrottled writers livejoin consumed 37,900 to 52,500 commits/s and `pg_recvlogical` 19,200 to 23,200; from a backlog,
51,000 to 85,500 and 35,500 to 49,200. No row was wrong. That shows no loss against the ceiling, but is too noisy to replace
the figures of the idle machine.

### A table that shadows another

`copy_when_a_name_refers_to_another_table` failed in 3 of 485 runs under load, with the old table's rows at exactly the LSN of
`CREATE SCHEMA postgres; CREATE TABLE postgres.items`. That transaction only inserts catalog rows, so no `xmax` named it, and a
keepalive passed its commit before it was visible. We had assumed that an insert never needs a wait.

| Option | Outcome |
| --- | --- |
| Define the name as bound until the next check | Rejected: a guarantee would have become a note |
| Read `pg_locks` before each batch | Not built (reasoning). It takes every lock partition 330 times per second, and the default search path always has a schema before `public` |
| The event trigger | It needs a superuser, so unpartitioned tables do not have it |
| Count the index entries of the shadowing names | Chosen |

`pg_stat_get_xact_tuples_returned` counts the entries that an index scan returns, whether or not their rows are visible. So the
check's statement reads that counter, looks up the schemas that precede a table's and the table's name in them, and reads it again.
Only if there were more entries than rows does it read `pg_locks`. A dead entry causes that too, until a scan retires it.

Reading the code showed a second race. `pg_table_is_visible` uses the backend's caches, which a commit invalidates only after it has
become visible, and which can also be newer than the snapshot that reads the catalog. The first could bind a name to the old table,
and the second refuse a valid query for a second. The catalog query now resolves the search path from catalog rows.

## Changes that leave no trace

Most changes that are undone leave a new `xmin` or object id. These did not, and each now has a test that failed before:

| Change | Effect | Remedy |
| --- | --- | --- |
| A table leaves a published schema and returns | Writes lost | The `xmin` of its row type, which `TRUNCATE` and `ADD COLUMN` leave alone |
| Two schemas swap names, or a new table shadows the old one | The old table was followed until the next connect | `pg_table_is_visible` |
| `SET UNLOGGED` and back | Writes lost | PostgreSQL refuses it for a table that is published by name. For others, `relfilenode`, so their `TRUNCATE` reloads too |
| A row filter on a partition, added and removed | Writes lost | The event trigger |
| A partition or inheritance child is created, filled and dropped | The versions in between lacked its rows | The event trigger. A first child sets `relhassubclass` |

The second version put every table with the parent's column names into the revision. That caused reloads for unrelated
tables, and still missed one that was created and dropped. Statistics counters are flushed late, and relation cache
invalidations are not seen while no source runs. Only the event trigger is exact, and it needs a superuser, so only
partitioned tables and former inheritance parents require it. Creating 1,000 partitions took 7.8 s with it and 7.5 s
without (one run).

A column declared as `text` had a similar gap, found by reading: `ALTER TYPE` changes how a composite value prints, with no
message. Such types are now refused. Following every nested type's catalog rows in the fingerprint was not built.

## A first inheritance child, followed by ANALYZE

`ANALYZE`, also by autovacuum, clears `relhassubclass` once the child is gone. If all of that happened between two checks,
the versions in between lacked the child's rows. We first documented this, believing that the `xmin` in `pg_class` was the
only trace. There are two more.

| Option | Outcome |
| --- | --- |
| Require the event trigger for every table | Not built. Setups without a superuser would stop working |
| Put that `xmin` into the revision | Not built. Every `ADD COLUMN`, `GRANT` and `TRUNCATE` would reload |
| The `xmin` in `pg_statistic` | Not built. Only a superuser can read it, and an empty table has no row |
| Reload if the `xmin` and the table's `ANALYZE` count both changed since the last check | Chosen. Unlike the row counters, `pgstat_report_analyze` writes shared memory at once |
| No reload while the file of `pg_inherits` is empty | Added. The slot keeps the dead row, also through `VACUUM FULL`. A database without partitions or children never pays a needless reload |

The count alone is not enough: without the reset times, the tests with `pg_stat_reset` and with a crash fail. The compared
state moves with each check and is part of the checkpoint. Compared with the state at the snapshot, autovacuum would make
every later `GRANT` a reload.

A migration that alters and analyzes in one transaction is recognized by the `xmax` seen before. The first version of that
rule accepted a transaction that dropped a child which the check had just seen, since the fingerprint is compared only
after the wait. The earlier state now has to have the flag clear.

Two schemas that swap names and swap back are found in the same way. The first rule, a new row version with unchanged
privileges, missed a swap that came with a `GRANT`. The rule now asks whether the other schema changed as well.

The check of each batch took 0.16 to 0.17 ms before, and takes 0.25 to 0.26 ms (two tables, three alternating medians of
2,000 round trips, load average 60). The throughput benchmark was not repeated.

What remains is a table that shadows a replicated one and is dropped before the next check. Creating and dropping it
writes only its own catalog rows, which no later snapshot sees, and `pgoutput` skips both transactions. The visible state
equals that after the same statements with another name, so only an event trigger could tell. The results in between are
those of a view, which a test checks.

The counter of index entries that finds [an invisible table](#a-table-that-shadows-another) also sees dead rows. That closed another gap: two
columns that swap their names and swap back, with no write in between. Copying whenever two columns change together would have made
ordinary migrations copy. A swap leaves three index entries for the name and one for a name that no column has, and an `ALTER` that keeps
the name leaves at most the former. The same count could reveal a short-lived shadowing table, but not whether its transaction committed.

## Other silent differences

Found by reading the source against PostgreSQL's behavior. Each has a test that failed before.

| Case | Effect | Remedy |
| --- | --- | --- |
| A table's schema is replaced, or it gains a partition, only while the snapshot copies it | The copy is planned with the current catalog, and read the other table's rows | The tables that the snapshot's transaction has locked must be the expected ones. A filter on `tableoid` would need a further privilege, and miss an empty table |
| A generated column such as `lower(document ->> 'name')`, a comparison of `jsonb`, or equality under a nondeterministic collation | Computed under `C`. The check searched the expression's text, and looked at the collations of columns only | Read each call's function and collation from the stored node tree. `length(name) > 0` is no longer refused |
| A generated column with an overload of a built-in name, a column declared as `text`, `md5` in `LATIN1`, or (PostgreSQL 16) a partition's own expression | Accepted, and computed differently | Refused |
| `bytea_output` changes | One value had two text forms | Fixed per session, and part of the revision, as is `lc_monetary` |
| The URL leads to a promoted standby while the old primary runs; `ALTER ROLE ... SET search_path` | Stale until the next reconnect | A new connection every 5 s |

## Deleting replaced rows

The first version turned the row store's keys into deletes, and kept those in memory. A test that reads every table id from
the log servers showed rows left for good in two cases: an interrupted snapshot, and, unexpectedly, every rewind, which
restores rows that the store no longer has. Now the checkpoint lists the tables, and the keys are read from the log. That
costs one read of the old rows. A record type that drops a table would avoid it, but needs undo in the log's forks.

## PostgreSQL 18

The 31 tests of the time passed unchanged on 18.6. Two new features broke assumptions, and were confirmed by tests. A
`NOT NULL` constraint can be `NOT VALID`, and a column wrongly taken as not nullable gave a wrong result. And with replica
identity `FULL` and a generated column, creating the publication made the application's own updates fail.
