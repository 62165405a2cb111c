# What a client can change in a guarded query

**Problem.** The join rule of [guards](guards.md) looked for unguarded parameters only in values, and missed each way in which one selects rows ([LEAK9](bugs/LEAK9-client-selects-rows-through-a-subquery.md)).

| Option | Outcome |
| --- | --- |
| Treat every output of an item that reads such a parameter as untested | Not built. It refuses each table behind an outer join that has a filter |
| Count the *sources* of a condition: unjoined tables, and aggregates that a parameter influences | Chosen. A condition joins only if it has one source |

Each side of an `OR` is judged alone. A joined value that a client can turn into NULL must be compared by itself, or reject NULL.

**What the generator found in the first version.** It evaluates accepted statements in PostgreSQL, with and without another project's rows.

- A `generate_series` of constants was no source, although a parameter can select one of its rows.
- A side of an `OR` that reads only joined tables admitted all rows of the other table.
- A condition on an aggregate joined the rows that a client had selected below it.
- A parameter that a condition has tested was trusted in `p.id + :choice` too.

**What it refuses.** Each query of the corpus and the examples was given a guard, a replaced table or an optional claim on its first two parameters, and checked by both builds. The first version
newly refused 2 of the 344 that the release accepts, both an ORM's cursor, which compares scalar subqueries below `OR`. Those now count as joined if one condition alone reads them.

**Without a guard,** a condition that reads claims and no row of its block is a *gate*. It restricts all tables if it has no parameter, and otherwise tests its parameters as a guard would.
