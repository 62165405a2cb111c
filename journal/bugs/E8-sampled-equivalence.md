# E8: three equivalences rested on samples

## Another glibc

[A node accepted it](../collations.md#another-release-of-glibc) if 58,000 characters and the probe sorted equally, which misses a rule for a sequence. The versions must be equal again,
and that comparison is deleted. `C.UTF-8` and `LC_COLLATE` `C` order by bytes, so under them any glibc still works, with the database's complete case tables.

**Test.** `accept_another_glibc_only_for_a_byte_order`. **Cost.** A hosted server's glibc has to be matched by a container, or avoided with `COLLATE`.

## Time zones

Offsets were sampled every 3 days, and every 90 for a zone that a query computes. A shorter period that only the server's tzdata has was missed.

| For the 794 zones and abbreviations | Time in PostgreSQL 15.20, single runs on a busy machine |
| --- | --- |
| Every 90 days | 1.9 s |
| Every day | Not run; about twice the next row |
| Every 2 days | 21 s. Chosen, since PostgreSQL's `DetermineTimeZoneOffset` itself assumes 48 hours between transitions |

The session's zone and named ones are read for every day. 21 s after each restart or failover would stall the stream. So a computed zone keeps its deployed rules if the coarse
samples equal them, and is otherwise measured completely. The periodic check, which no commit waits for, always is.

**Tests.** `follow_a_period_of_one_day_that_only_the_zone_of_the_database_has` and `measure_completely_only_the_zones_that_differ_from_the_deployed_ones`.
**Cost.** With a computed zone, the first deploy takes 21 s longer, and the periodic check about 4% of one of the server's cores.

## The text of an extension's type

Every base type was taken to have one text form, but its output function may read any setting. `catalog.sql` now lists the accepted output functions, by their C symbols,
which a rename does not change. A `cube` outside the search path also escaped the check of `extra_float_digits`.

**Test.** `read_only_the_listed_extension_types_as_text`, whose own type follows `TimeZone`. pgvector and PostGIS were not run.
