# Following a database without harming it

## The connection

The source used `pg_walstream`'s connection. Its source shows that it drops `options`, reads only `PGPASSWORD`, ignores
`sslrootcert` under `sslmode=require`, refuses `channel_binding=require`, and ends the stream at a message above 128 MiB.

| Option | Result |
| --- | --- |
| Rewrite the string before passing it on | Fixes the variables and `sslrootcert`. Not `options`, channel binding or the size limit |
| Its libpq backend | Exact by construction, but the build would need libpq or OpenSSL, and not only a C compiler. Not built |
| `tokio-postgres` | Has no replication mode |
| A connection on `postgres-protocol` and `rustls` | Chosen. The libraries still do framing, SCRAM and certificate checks, and `pg_walstream` still parses `pgoutput` |

A test runs 31 combinations of string and variable through both `psql` and `livejoin check`. Its effect on throughput was
not measured.

## Synchronous standbys

`synchronous_standby_names = '*'` matches every replication connection, and a session cannot opt out.
`SyncRepGetCandidateStandbys` skips only a connection that is not streaming or whose flush LSN is 0, and only a flush LSN
advances the slot. These options were compared by reasoning from PostgreSQL's source, and only the last was built:

| Option | Problem |
| --- | --- |
| Poll the setting, and disconnect | Commits are acknowledged with no replica until the next poll, and then all tabs stop |
| Never report; stop the stream to call `pg_replication_slot_advance` | Every restart decodes again from `restart_lsn`, which stalls a busy database's tabs |
| Stream from a temporary copy of the slot | The copy keeps WAL too, so it needs the same restarts, and a second slot |
| Report an LSN, then 0 | The first report releases the commits that wait below it. That was the first plan |
| The same, after a commit of our own has waited for the real standbys | Chosen: the reported LSN can release nobody |

What remains: between the two reports, once a second, PostgreSQL counts the source and may ignore a standby's reply. The
next barrier, about 100 ms later, makes the standby reply again.

## Shadowed functions

A list of overloaded names would refuse every query in a database with one user-defined `=`. `EXPLAIN` inlines SQL
functions, and `debug_print_parse` fills the server's log. `pg_depend` of a temporary view is exact, and is only consulted
if the catalog has a candidate.

## Unreadable values

A new `Datum` variant would make every expression fallible, and delta joins and ordered indexes depend on infallible ones.
Failing all readers of a partition would stop other tenants. So operators read the marker as NULL, and a pass after each
record fails the bindings that selected its row. That pass runs only while an input has such a row, and then costs time
linear in those rows and in the scan's bindings. A table in which most rows are unreadable would need an index for it.

Lookups by key need no such pass, because an unreadable value equals no readable one. The exceptions are numbers with too
many digits (`1.000…0 = 1`) and generated values, so there the whole table waits.

A stored input loads only a page's range, so the pass would not see a row whose value orders the page. At first the whole table waited for
that too. Sorting the marker first fails for pages with a cursor. Reading whole keys would load a million rows to fail one view. Now the
source marks a table before its first unreadable value, which changes the plan revision of its queries and resets none. Each ordered index of a
marked table gets a second one with only those rows, and a part of a key is not read before that one is in memory. Other tables pay nothing.

The first version tested this only when a value was written, so a query that was deployed later omitted a stored row. Scanning
the source's rows at a deploy would stop it for longer than its lease. The checkpoint instead records which columns have had such a
value, and a deploy that looks rows up by one copies the table, which repeats the test.

## The publication

PostgreSQL refuses updates of a published table without a replica identity, so a publication that only grows breaks a later
`DROP CONSTRAINT`, even of a table that no query has read for months. An event trigger could remove the table in the same transaction,
but needs a superuser. The source removes it instead, on a connection of its own, since the statement can wait for a lock.
