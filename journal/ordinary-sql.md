# Set functions, full joins and regular expressions

**Problem.** Of the corpus's 50 queries, four were refused for a repeated column name or a regular expression. Reports also need `generate_series` and percentiles.
Declared filters come first in the plan, but change the engine's programs and indexes, which the failover work was changing too.

| Construct | Design | Not chosen |
| --- | --- | --- |
| Set functions | One operator, `Unnest`. Each column is a scalar function that returns an array, so overloads, time zones and errors as values need no new code | A recursion, which stops at 1,000 iterations |
| `FULL JOIN` | A left join and the unmatched right rows, both over copies. The original variables are the union's outputs, and so keep their names and collations | An operator of its own: a join binds its right side by its left, so it has no unmatched right rows |
| Regular expressions | A constant pattern is translated to the `regex` crate. Only the existence of a match is offered, which no preference among matches changes | `regexp_replace` and `substring`, since PostgreSQL prefers the longest match. A client's pattern, which could fail at run time |
| `json_object_agg` | Merges one object per row | A second argument for every aggregate |
| Percentiles | A scalar function of `array_agg`, so a change costs its whole group | An order statistic tree |

**A wrong guess.** Limiting the test for a match to one row made a full join unfit as the input of another, since a limit cannot be copied.

**Tests.** The differential generator has full joins, set functions and `~`. A seeded test draws 20,000 patterns, and compares each accepted one with PostgreSQL on 20 texts.
Percentiles, object aggregates and series of timestamps have only fixed cases. Nothing has been timed.

**Next.** `bytea` already works with PostgreSQL, as text. In `schema.sql` it needs a migration, since a stored table would gain a column that may be `NOT NULL`.
Views, functions and policies need the source's catalog check to cover their definitions.

**`bytea`** is stored as its hexadecimal text, whose order is the value's. With it among the types of the expression tests, the only differences from PostgreSQL were refusals of
`||`, `LIKE`, `md5`, `substr` and `string_agg`. Those tests accept no refusal, so only a regression case covers the type.
