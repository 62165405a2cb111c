# A shape is a part of the parameter row

**Problem.** A list with 25 filters and 14 orders has no single plan. With optional conditions, its first page took 260 to 480 times PostgreSQL's time.

**Options.**

| Design | Why not |
| --- | --- |
| A registry of derived queries, each with a fingerprint | Every fetch, frontier exception, ownership rule and past application would have to know about them, and gateways would compile too |
| One plan that interprets the filter as a value | Each row pays for every declared subquery, and no filter selects an index |
| **The shape travels in the parameter row** | Chosen. Gateways, links, standbys and resumes see an ordinary view. Only the dataflow selects a program by the row |

**No client adds an index.** A deploy plans prototypes: each order in both directions, each filter as the driving condition, and all filters as
residual conditions. A shape has up to four candidate plans, and takes the first whose columns and indexes those have. The choice depends only on the
query, so replicas agree on row keys. The other conjuncts are wrapped in `coalesce(..., false, false)`, which hides them from the optimizer.

**Lanes.** Each shape is an instance with a lane of its own, so a lane's number has 32 bits.

**Limits.** A shape is planned on the event loop, [one per poll](bugs/U35-filter-shapes-fill-a-poll.md). Without statistics, the choice between sorting a
filter's matches and reading in order is by type. A union of both plans, gated by a bounded count of the matches, would adapt and stay deterministic; it is not built.

**A driver needs two things.** Its key gets a low selectivity, or it ties with the query's own key. And it takes its route from the plan without a driver, since
routes are proven from left to right. Before that, a label on 20 issues took 322 ms.

**Measured** with `scripts/measure_declared_filters.py`: 200,000 issues, a development build, one run on a shared machine. Each is the median of 11 new views.

| Request | livejoin, ms | PostgreSQL, ms |
| --- | ---: | ---: |
| An order | 2.3 | 0.1 |
| A label on 20 issues, and an order | 2.7 | 0.6 |
| A label on 10,000 issues, and an order | 28 | 7.2 |
| A status | 2.2 | 0.1 |
| A status of type text on 50,000 issues, and an order | 50 | 0.5 |
| An assignee, and an order | 1.8 | 1.3 |
| `ilike` without a match, which both scan for | 131 | 58 |

The target of 3 times PostgreSQL is missed. About 2 ms of each is the request's path through HTTP, the gateway and the engine.

**Endless shapes.** One tenant sent random filter trees of up to five levels on 32 connections, about 600 per second, to one engine on three shared cores. Another tenant's deliveries
took 83 to 87 ms at p99 and 121 ms at most, against 14 ms without them. The engine grew from 64 to 85 MiB. All 17,742 results equalled PostgreSQL's.

**No indexed search.** A table of (tenant, trigram, key) needs a new kind of routing in both writers, and about 40 further log rows for each title that changes. Filters of trigrams for each
immutable block would cost the log nothing, but a page first reads 130,000 rows through memory, which alone takes 13 ms or more. Neither was built.
