# Changing one table at a time

## Problem

`76a3214` had one remedy for everything that the stream could not express: drop the slot, and copy every table. That took about
5 s per million rows, during which every tab was stale, and ended with a reset of every subscription. It was triggered by statements
that change no value (`SET DEFAULT`, an enum label, an empty partition), by a query that reads one more column, and by a transaction above
64 MiB. The new slot waited for every open write transaction of the server, and an open `GRANT` stopped all queries.

Only the options marked *built* were run. The others were rejected by reasoning.

## Which changes keep the stored rows

| Option | Assessment |
| --- | --- |
| The `xmin` of each column's catalog row, as before | Exact, but every harmless `ALTER` changes it |
| Compare definitions, and ignore row versions | Misses `ALTER TYPE integer USING amount * 100`, and anything that is reverted |
| An event trigger on `table_rewrite` | Exact, but would make a superuser a requirement for every table |
| The column's `xmin` *and* the table's file, both changed between two checks | Built. PostgreSQL changes values silently only by a rewrite |

The compared state moves with each check, and the file is part of the fingerprint for that reason. Otherwise a `TRUNCATE` would make a
`SET DEFAULT` weeks later look like a rewrite.

The row version had also caught three reverted changes that need no rewrite. A `NULL` between `DROP NOT NULL` and `SET NOT NULL` is now
found in the row itself. Two columns that swap names are found by their order in the `Relation` message, but only if the table is written in
between; without a write the name stays bound as in a view, which is a small loss against `76a3214`. An enum rename still changes its label's `xmin`.

A followed change can still alter the plan: `DROP NOT NULL` invalidates the rewrite of `NOT IN`, and an enum's order is compiled in. The query's
fingerprint included these, so clients were reset. Declaring every column nullable would have cost plans, and solved only one case. Instead
`plan_revision` now holds what only the plan depends on, the table id included. The engine ends such views, and the gateway's refetch is answered
by a difference, which the result's checksum verifies. The first version reset the engine's count of processed rows with the plan, and the
export of its increase underflowed.

For a new partition the catalog cannot tell whether it had rows: `CREATE TABLE AS` and `ATTACH` in one transaction leave the same row versions
as `PARTITION OF`. The event trigger, which partitioned tables need anyway, now reports its size.

## Aligning a copy with the stream

| Option | Assessment |
| --- | --- |
| A temporary slot, as Materialize uses | Gives an exact LSN, but waits for every write transaction of the server, needs a free slot, and a spare WAL sender |
| Any snapshot, and the stream wins for each key that it touches | Needs no alignment. But an update that omits a TOAST value needs the row as it was before, and a later snapshot may have another row under that key |
| An ordinary snapshot, and the stream skips the transactions that it sees | Built. The snapshot must see every commit that the stream has delivered, which a synchronous standby can delay, so the stream pauses for up to 100 ms per attempt |

An omitted TOAST value of a row that the copy has not delivered becomes a patch, which follows key changes. The copy first waits for the
transactions that hold a write lock on its table: what they wrote before the table was published is not in the stream. It could skip that
wait for a table that has been published throughout, which is not built.

A copy holds a share lock, so the next step of a migration would queue behind it, and the application behind that. It gives way instead.

## Positions for staged rows

Positions are LSNs, and only about 30 unused ones lie inside a commit record. So a large transaction cannot be written ahead of its commit in any
number of records. Staged rows ride on later commits instead, 1 MiB each, and the source commits empty transactions when there are none.

`TableStage` therefore writes to the source's row store first and queues only keys. A backfill, a large transaction and a `TRUNCATE` then differ
only in whether the table has a new id or is marked as waiting. Copying the table from PostgreSQL after a large transaction would have been
simpler, but resets its subscriptions. The queue takes the key and 3 to 4 bytes per changed row, so memory is not constant, but small beside the
row store.

A deploy used to take the position before a commit, with no checkpoint. A crash right after it caused a full reload, which was acceptable while
deploys were rare. It now follows a checkpoint that is valid with and without it.

## Large transactions and the other tables

With protocol 1, PostgreSQL sends a transaction after its commit, and every later commit waits until all of it is decoded. Protocol 2 streams it while
it runs. That brought three traps:

- A streamed transaction whose changes were all rolled back still sends a commit, but a replay omits it. As the anchor it would cause a reload.
- A staged transaction can abort. It has no before-images, so its table is copied. Buffered ones undo their subtransactions exactly.
- After a crash of PostgreSQL the abort arrives late, while other commits already change the same rows. A staged transaction that the catalog
  check's snapshot reports as ended makes its table wait.

The first limit was in bytes alone. At 10M rows, a `TRUNCATE` of 1M rows just fitted 64 MiB, and buffering and then spilling its deletes took 2 s
in one step. The source lost its lease, and so did each successor on the same transaction, forever. Buffers now end at 50,000 rows, and a truncated
table's keys are read page by page.

## Open transactions

A transaction that has altered a table cannot be told from one that has committed invisibly. Only that table has to wait for the answer. Marking it at
once would starve it under back-to-back migrations, and deploy twice for each, so the stream waits 0.6 s first. A session in the state `idle in
transaction` has provably not committed, which removes the delay in the common case of a forgotten or interactive transaction.

Reading the catalog can itself block: `pg_get_expr` locks a table to print its generation expression. The read has a lock timeout, after which
the tables whose catalog rows differ wait, and the others continue.

## What the switch costs the other tables

The source copies about 300,000 rows per second beside the stream, during which the engines are idle. The cost comes after the switch, when each engine
loads the new table and rebuilds its views, and clients that missed a change resume through reads of the log. All runs below had 10M rows, 1,000 tabs and a
load average between 33 and 87 on 32 vCPUs, and there is one run per row, so small differences mean nothing.

| Build | Other tables' slowest delivery after a deploy, s | After a rewrite, s |
| --- | --- | --- |
| First version, release | 14.0 | Not reached: the `TRUNCATE` before it never ended |
| With bounded steps, development build | 19.3 | 4.9 |
| And woken plan instances ahead of those that have used a whole quantum, development build | 17.0 | 10.9 |
| And partitions that stay available while a new table loads, development build | 14.6 | 8.3 |
| The same, release | 2.4 | 2.9 |

Both changes came from reading the code, and neither shows a gain by itself in the development build. The release figures also include unrelated changes of
the engine and the log between the first row and the last, so the improvement from 14.0 s to 2.4 s cannot be attributed. The engines are fully busy during the
delay, but answer HTTP within about 50 ms, so no single step is to blame. The gateway suspends a refetching subscription only after 1.5 s, which leaves 0.5 s of the
budget. Not built: loading the staged table in the engines before the switch, which would remove most of the table's own delay too.

`plan_revision` first hashed the types of all plan variables, which include the unread columns of a scanned table. So `ADD COLUMN` rebuilt every view of the table, and
delayed it by 5.2 s and the others by 2.1 s. With only the used types, both are 0.2 s.
