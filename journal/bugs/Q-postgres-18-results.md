# Two results differed from PostgreSQL 18

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** `extract(quarter FROM interval '-4 mons')` was 0, and is -2 in PostgreSQL 18. `'null'::jsonb::int` failed, and
is NULL there.

**Cause.** Both followed PostgreSQL 15 with every source.

**Fix.** The source records whether the server has version 18 or later, beside the other settings that results depend on.

**Tests.** `follow_the_version_of_the_database` in `data`. `extract_the_quarter_of_a_negative_interval_as_the_database_does`
compares with the installed server, and failed before with version 18.

**Cost.** None.

**Five further comparisons** in `crates/data` failed against 18.6. None was a wrong answer:

| Difference | Outcome |
| --- | --- |
| The two results above | The tests did not set the version. They now read it from the server |
| `extract(week FROM interval)` was an error | Implemented for version 18 |
| Infinite intervals are errors | Documented. The comparison accepts only an error for them |
| Another ICU version orders new characters differently | The test now checks that such a collation is refused |

Against 15.20, `match_string_functions` found a wrong answer: `right(text, -2147483648)` is empty there, and the whole text in 18.6, which
livejoin followed. It is now an error, since no value is right for both.
