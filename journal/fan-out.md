# The far side of a many-to-many join

## The problem

In `watchers w JOIN issues i JOIN comments c WHERE w.user_id = :jwt_sub`, no chain of parents leads from an issue to one user. So
`issues` and `comments` were replicated, and one query that a tenth of the tabs open made every engine receive and store the two
largest tables, beside its share of their routings.

## Options

**Buckets on demand.** The writer partitions the far side by its lookup key, and an engine follows a bucket once a view looks up a
key in it. An engine whose views look up `k` keys then follows the share `1 - exp(-k / b)` of `b` buckets. At peak, 25,000 users list
about 40 watched issues each, so one of 16 engines looks up 62,000 keys, and twice that with its standby share. With 1,024 or 10,000 buckets it
follows all of them. A share of 12%, as for any other routing, takes a million buckets per table, and the log pays for each stream in
memory, flushes and commit records. A miss also stalls a plan for a round trip to the log per level of the join. This was
calculated and not built.

**Copies for each referring partition.** With `c` copies per row, an engine holds `2c / n`. The benchmark's issues have one watcher
on average. Engines, gateways and the log need no change. But `c` is unknown at plan time, and can be the number of partitions. There are two
ways to bound it:

- *Per row:* a row with over 16 referrers goes to one stream that all engines follow. That is a pure function of the data, and has no
  switch. But each scan becomes a union of two inputs, and the compiler recognizes delta joins, counts and joined pages only on a
  plain scan. Every `LEFT JOIN users` would have become a general join, and pages through such joins would have read their whole key.
- *Per table:* the writer builds the routing only where it pays. A scan without a complete routing already reads its table, with the
  same result, so this needs no change of plans either. It was chosen. Its price is a switch under load, in which the queries of that table
  wait for the engines to load it.

## The limits

| Limit | Value | Reason |
| --- | --- | --- |
| Rows of the table | 50,000 | A routing has 1,024 streams, each with fixed costs in engines and in the log. A smaller table is cheaper whole |
| Referrers per row | 4 | It bounds `c` without reading a row. At `c` = 4, copies equal replication with 8 engines. Users (40 issues each), labels and projects fail it, so most applications never build a fan-out |
| Work per lookup | 16 | Twice the cost of `c` = 4 in visits and copies, since busy rows have more referrers than the mean. A backfill counts each copy three times, so most rejections come before any query has switched |
| Burst | 1M units | About a second of the serial thread |

A table starts replicated. The reverse would have built a routing of `users` in every application, and dropped it under load later.

The router keeps no durable reference count. It counts a key's referrers through a child index after the commit, and subtracts the commit's own
changes to get the counts before. That takes time per referrer, so the counts of a key with 8 or more are cached. A failover or a rewind just
empties the cache.

One commit can cause any number of copies: 1,024 new members of a channel with a million messages. Finishing it would exhaust the writer's
memory, again after each restart. The routing must be gone *before* that commit, whose changes are already in the row store and in
the open record. Ending the epoch undoes exactly that, so an overflow needs no mechanism of its own.

## Wrong guesses

- The choice was first made per route. `memberships` has one route for each guard, and only one passed. Its copies would have come on
  top of the whole table, so the routes of a table now share one choice.
- A rejection was forgotten once no deployed routing had its route. A PostgreSQL source can deploy a routing and overflow on it in one batch. The
  overflow discards that deploy too, so it did both again in every epoch: 81 of 400 seeds never recovered. Rejections now last as long as the process.
- That left 32 of 200 seeds. An overflow just after a snapshot discarded the source's first checkpoint, so it took a new snapshot, under new table ids. A routing
  that no query reads yet need not end the epoch at all, and is now just abandoned.
- The simulation's check of the log's liveness allows one fault. An overflow within it is a second one, a failover, and took 3.6 s under a slow disk.
  That check now suspends the low budgets, as it heals the other faults.
