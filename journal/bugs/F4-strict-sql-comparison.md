# F4: the comparison with PostgreSQL accepted too much

**Found by** an independent model that compared the checks with the promises.

**Symptom.** If PostgreSQL failed on a query whose errors depend on the plan, any rows or error passed. A timeout of PostgreSQL was
skipped. Large years and punctuated intervals were excused whatever the error.

**Fix.** Each such query has a second form, with a value in place of each error. When only PostgreSQL fails, livejoin's rows must equal those of that
form. An error must be one that the query can raise, and a size limit or timeout on one side is a failure. New tests compare every `LIKE`
pattern of up to five characters, punctuated intervals, and times around the year 200,000.

They showed three differences. `'1 day, 2:03:04'` and the year-month form `'1-2'` were refused, and are now read. A year of seven digits was a
syntax error, and is now out of range. `LIKE` had none, and no result had wrong rows.

An error in livejoin alone was at first still accepted in a plan that could evaluate unused rows. Since [an error is a value](../errors-as-values.md),
it always fails the comparison.

**Limits.** Years above 200,000 remain beyond the stated limit.

**Tests.** `match_postgres_on_generated_queries` in `differential`; `match_every_short_like_pattern`,
`match_intervals_with_punctuation_between_their_fields` and `match_times_up_to_the_last_supported_year` in `data`.

**Cost.** A few seconds of tests.

`ignore_an_error_in_a_row_beyond_the_limit` was the expected failure.

**A lead that showed no wrong value.** 8,000 intervals and 4,000 dates from random fields were compared with PostgreSQL 15. No text had a different
value in the two. livejoin refuses some forms outside its manual, such as `20240229`, `1:02.5` and `P1Y1Y`, and accepts a few that PostgreSQL refuses, such as `P2d`.
