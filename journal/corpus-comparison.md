# The corpus on a running cluster

**Question.** `livejoin check` accepts the 50 queries of three applications. Are their live results PostgreSQL's?

**Method.** `scripts/compare_with_postgres.py BINARY URL DIRECTORY --seed N` generates rows for a schema, opens 16 subscriptions per query on two engines, and compares
them with PostgreSQL 15 after each 10 random transactions, 20 times. The chat application runs under its policies, against `SET ROLE`. Seeds 1 to 3, on a development build of `67f678b`.

| Verdict | Comparisons |
| --- | ---: |
| Equal, in order | 18,729 |
| Equal and empty | 20,365 |
| The same rows in another order | 6,523 |
| The same rows, with a nested array in another order | 2,383 |
| Different | 0 |

Each query had results with rows. The 15 queries whose rows were reordered have no `ORDER BY`, or one with ties. The nested orders were not examined one by one.

**Two queries were changed.** `drizzle_detail` and `prisma_order_by_reply_count` cut ties with a `LIMIT`, so SQL leaves their rows open, and they differed in a first run.
The comparison appended the primary key to their orders.

## Generated policies

`match_postgres_under_generated_policies` gives each table two to four policies, permissive and restrictive, whose conditions read claims, the time and other tables.
It compares generated queries with PostgreSQL under `SET ROLE`. With `LIVEJOIN_TEST_SCALE=15`, 129,744 results of 7,057 queries matched.

It found one false refusal, which is fixed: an aggregate over a subquery took a policy's claim for a column of an outer query. A `FULL JOIN` is refused if a policy of its tables has a `LIMIT`.
