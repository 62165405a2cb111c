# An interval with a fractional day after its time differed

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** `'01:00:00 1.5 days'::interval` was `1 day 13:00:00`, and is `1 day 01:00:00` in PostgreSQL 15 and 18.

**Cause.** PostgreSQL reads the fields from right to left, and a time field overwrites the microseconds so far.

**Fix.** Fractions after a time field no longer add microseconds. Milliseconds or microseconds beside a time field are
refused, as in PostgreSQL.

**Tests.** `discard_fractional_days_after_the_time_of_an_interval` in `differential`.

**Cost.** None.
