# Snapshots, schema changes and large transactions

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
| An event trigger that emits a message | Exact and free of per-batch cost, but needs a superuser and objects in the user's database. Not built |
| Poll the catalog | Tried with an interval of 1 s: `never_show_stale_rows_after_a_schema_change` fails with a wrong result, amounts 1 and 2 at a version where they were 100 and 200 |
| Check after receiving each batch, before applying it | Chosen |

At 1,000 commits/s the source made about 240 checks per second, with a median of 0.43 ms in the server (three columns in
each of two tables, same loaded machine). That is a tenth of a core of the database, and `--commit-interval` trades it
for latency. Delivery p50 at 500 commits/s is 5 to 6 ms with it.

A commit is flushed, and so decoded, before other sessions can see it. The check therefore waits for `ACCESS EXCLUSIVE`
locks on the replicated tables. It cannot tell a committed holder from a running one, so a long migration delays every
query. We accept the delay over a wrong result. `LOCK TABLE` on all tables could deadlock with a migration and get the
migration aborted; `pg_relation_size` takes and releases one lock at a time.

The check compares the `xmin` of catalog rows rather than `relfilenode`, which `TRUNCATE` and `VACUUM FULL` change as well.
Some harmless statements, such as `SET DEFAULT` on a replicated column, then cause a reload. Replicating only the columns
that queries read keeps the most common migration, a new column, from causing one.

Partitions are published under their own ids. Under the root's id, truncating one partition would send nothing.

## Changes that take weaker locks, and changes that are reverted

An attach, a concurrent detach, and changes of enums and publications take no lock that the check waited for. With the
commit held in a wait for a synchronous standby, each of them was delivered without its effect (`schema_races.rs`). The
options were weighed by reasoning; only the last was built.

| Option | Assessment |
| --- | --- |
| Wait for all transactions in progress | An ordinary open write would stall every query |
| Take `SHARE UPDATE EXCLUSIVE` | Needs more than `SELECT`, waits for `VACUUM` and `ANALYZE`, and misses enums |
| Wait for the `xmax` of the compared catalog rows, and find inserts through `pg_locks` | Chosen. No privilege and no further round trip. `pg_locks` is read only if a replicated table is partitioned |

An attach that is reverted leaves no trace in the parent's catalog rows, so the revision includes every table that has the
parent's column names. The price is a reload when such a table is created or dropped. Each batch only hashes the tables'
rows in `pg_class`, and the list is read when that hash changes. The added time per check has not been measured.

The revision also lacked the `xmin` of enum labels and the publication entries of partitions, and it counted a partition
whose detach was pending. A change that leaves no catalog row behind is still missed; `docs/postgres.md` lists the known ones.
