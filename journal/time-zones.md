# Time zones, settings and inherited order

## The problem

Every expression was evaluated in UTC. On a database in `America/Los_Angeles`, a count per `created_at::date` had other
days than PostgreSQL's, without an error. `AT TIME ZONE 'Europe/Berlin'` passed `check` and failed at the first row, as
did unknown units and `to_char` patterns. `WITH s AS (... ORDER BY title) SELECT * FROM s LIMIT 2` returned other rows.

## Where the rules come from

Three parties must agree: each node, every other node, and the database.

| Option | Why not, or what it costs |
| --- | --- |
| Each machine's tzdata | Two nodes can differ. Not built. |
| The library's compiled-in tzdata, verified at start | Two builds can differ, and a server with an older or newer tzdata could only be refused, with no remedy for the user. Not built. |
| Reading the server's TZif files | Needs `pg_read_server_files`, which hosted databases do not grant. Not built. |
| **Measuring offsets in the database, and storing them in the schema** | Chosen. 30 to 60 ms and up to about 4 kB for one zone. 1.5 to 3 s and 508 kB for all, which only a computed zone name needs. Wall times at a load average of 56 on 32 cores. |

One SQL statement samples a zone and bisects each span whose ends differ. Sampling all 600 zones every 3 days would take
24 million conversions. So the library's transitions are added as sample points, and the step is 90 days for zones that no
query names. The library decides only where to look, never the value. It is the source of the rules only for the simulated
primary, which stores them in the same way.

A table must end somewhere, and PostgreSQL continues a zone forever. The POSIX rule cannot be read through SQL, but an
annual rule depends only on the year's calendar, of which there are 14. A later year therefore uses a listed year with the
same calendar. The table ends in 2040 if that reproduces every measured year through 2129. Morocco and Palestine, whose
transitions are listed to 2087, keep the long table.

At first the source measured with every read of the catalog, which would have added those seconds to each schema change.
It now keeps the latest measurement for 10 minutes, while the server, the settings and the named zones stay the same.

Two traps:

- `SET TimeZone = 'CET'` is the zone, with daylight saving time. `AT TIME ZONE 'CET'` is the abbreviation, without. So the
  session's zone is measured as the session's, not by name.
- An abbreviation such as `MSK` converts local times through a zone that SQL does not name. Its measured offsets could be
  wrong for the hour around a change, so it is refused.

## How expressions get the zone

Passing the settings through every `resolve_*` function and through `evaluate` would touch every caller, and cost every row.
Instead, resolution leaves dependent calls unfolded, and one pass (`SettingsBinder`) attaches the settings to them. In UTC it
changes no call that names no zone, so those plans and fingerprints are as before. Text and JSON functions do not know about
zones: the pass replaces a `timestamptz` argument by its local text.

The same pass refuses constant units, templates, zones and strides, by calling the real function with the constant and with
valid values for the rest. There is no second list of what is supported.

What reading PostgreSQL's behavior against the existing code showed:

- `nullif(timestamp, timestamptz)` converted to UTC and back, which moves a skipped local time. It is now a `CASE`.
- A cast to `timestamptz` could overflow on the first and last supported day. Marking it fallible would have changed how the
  planner treats `created_at >= :day`, so valid timestamps extend a week beyond the accepted range instead.

## Inherited order

SQL leaves the order of a query without `ORDER BY` open, so any order is valid, and refusing would reject working queries.
The binder now picks the order of PostgreSQL's usual plans: through filters, projections and limits, outer before inner in a
join, and branch by branch in `UNION ALL` and `VALUES`. The cost is that such a result is maintained as an ordered one, and a
union carries a branch number and each branch's sort columns.

The generated comparison cannot check this, because PostgreSQL may choose a hash join. It compares order only under an outer
`ORDER BY`, and `inherited_order.rs` lists the shapes whose plans keep it.
