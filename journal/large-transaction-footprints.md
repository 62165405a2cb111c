# A large transaction delays only the streams that it changes

## Problem

A transaction above 50,000 rows was applied to the source's rows while it was open. Routes were then resolved through uncommitted rows, so every query of a routed
table waited from then until the log had all rows: 16 to 53 s for an `UPDATE` of 1.24M rows. It had no before-images, so a rollback cost a copy of the
table ([N220](bugs/N220-commit-beside-rolled-back-stage.md)).

## Options

| Option | Outcome |
| --- | --- |
| One record at the commit | Every other commit waits for all rows, and a record's size is bounded |
| Keep applying it while it is open, and defer by stream | Not built. Another commit that moves a parent would carry uncommitted rows into a stream that does not wait. Streams would still wait before the commit |
| Keep it apart, and route all of it at the commit to find the streams | Not built. That stops the stream for seconds |
| Keep it apart, and collect a superset of its streams while it arrives | Chosen |

## Design

- **While it is open,** its writes are in two scratch tables of the row file. No query waits. A rollback to a savepoint records a range of sequence numbers.
- **Its footprint** grows with each write: the partitions of the old and the new row, in the table and in each routing whose columns differ. So an update
  of comment bodies does not delay a board that only counts comments. `routing/footprint.rs` has the argument.
- **At the commit,** a deploy lists the footprint as `waiting_streams`. A gateway holds back a subscription only if its view or a guard reads one of them.
- **Afterwards,** the first commit of each batch carries up to 4,096 of its rows, as ordinary writes. Later transactions read through the unapplied writes, and
  supersede them. One more deploy ends the wait.
- **While a table has two or more such transactions,** every commit carries a slice. With one slice per batch, a source that was behind received them faster than it applied them, and subscriptions
  waited until the writes stopped: 114 s in one run. Test: `apply_the_large_transactions_of_a_backlog_as_they_arrive`.

A later commit can move an unapplied row into a partition outside the footprint, by changing its ancestor. That is computed before the commit, and a deploy precedes it.
A deploy makes each gateway bind all its subscriptions again, so after the commit a routing grows only once: to all partitions.

`change_no_stream_outside_the_footprint_of_unapplied_writes` compares the routings with those after all unapplied writes, under random moves and slices.

## Limits

- The unit is a partition. With 1,024 of them, a transaction that changes the rows of thousands of tenants delays all who read the changed columns.
- Under a steady stream of moves, such as new watchers, a routing that the transaction changes soon waits in all partitions.
- A source that loses its connection or its role between the commit and the last slice copies the table. So does a `TRUNCATE` in that time.
- Only commits carry slices. A backlog of large transactions with few other commits between them still accumulates until the source has caught up.
- A large `TRUNCATE`, and a transaction during the copy of its table, still use the stage, and delay the whole table.
- If PostgreSQL does not report the rollback of a savepoint, the table is copied at the commit.

## Result

On an idle machine, three runs of `measure_postgres_path.py` delayed another tenant by 0.41, 0.56 and 0.50 s, against 0.58, 2.3 and 2.8 s for `pg_recvlogical`. Its board reads no changed column, so it did not wait.
How long a changed partition waits is not measured.

Another model checked every version in four runs with 95 large transactions, savepoints, fan-out routings, moved parents and killed sources. It found no wrong result, and the accumulation above.
