# Proving that PostgreSQL's stream continues the log

## Problem

PostgreSQL skips commits without an error in two known ways. Asked to start below the slot's confirmed position, it jumps
forward. And a restored disk copy keeps its system id, its timeline and its slot; once new writes have taken its WAL past
our position, it streams a different history from there.

## Options

| Option | Outcome |
| --- | --- |
| Compare system id, timeline, slot position and end of WAL | Built, since it names the cause and finds the fork point. Alone it is not enough: see below |
| A counter in a table that the source updates | Not built (reasoning). It needs a table in the user's database, and proves history only up to its last update |
| Keep the slot behind a periodic marker message | Not built (reasoning). Commits after the marker stay unproven, unless they are checksummed and replayed too |
| Keep the slot just before the newest commit, and require its replay | Chosen |

A commit is identified by its start and end LSN, its transaction id and its commit time in microseconds. PostgreSQL
replays a commit whose start is at or above the confirmed position, so confirming exactly the start keeps one commit
replayable. This costs nothing per commit, and the one check covers both a changed history and a slot that someone moved.

With the replay removed and the other checks left in, `detect_a_restored_disk_copy_whose_wal_has_passed_the_log` and
`reload_after_a_slot_was_advanced_or_lost_even_if_the_snapshot_is_interrupted` both fail: no fork happens.

## Consequences

- The slot cannot pass the newest commit that we received, so writes to other tables alone would hold WAL forever. The
  source commits an empty transactional message when the slot is 256 KiB behind. A byte threshold, unlike a timer, leaves
  an idle database idle. The same marker answers a request for a higher version: inventing the position LSN + 1 would
  promise something that PostgreSQL has not.
- A walsender in a fast shutdown waits until its client has confirmed everything, which this client never does (reasoning
  from PostgreSQL's behavior; the hang was not provoked). The source queries its other connection at least once a second,
  finds it terminated, and closes both. The crash test includes a fast shutdown.
- For the same reason the source must never count as a synchronous standby, so `synchronous_standby_names` with `*` is refused.

## Whose slot it is

The first version refused a slot only while another cluster was connected to it. In about one test run in twelve, a second
cluster with the same slot name replaced the slot during the first one's reconnect. The log now records the slot's name
before the slot is created, and a source touches no other. A name derived from the log's identity would avoid the
conflict, but every deleted data directory would leave a slot that keeps WAL unnoticed.

## The library

Both candidates were read, and only the second was built. `pgwire-replication` 0.5 leaves rows undecoded, takes no URL,
and passes every message through a channel. `pg_walstream` 0.10 has the `pgoutput` parser, libpq-style URLs and plain SQL
on the same connection type, so one TLS and SCRAM implementation serves both connections. Only its low-level connection
is used: its managed stream has its own notion of what to confirm. Its `COPY OUT` is private, so snapshots use a cursor.
