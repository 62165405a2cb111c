# With 5,000 tables, each new column stops deliveries

**Found** as a lead by an independent model that tested the PostgreSQL source.

**Symptom.** Each added column stopped deliveries for 5 s on `76a3214`. A later measurement, after the other fixes of the source, gave 1.5 s.

**Cause.** The source reads the catalog again before it continues. That query took about 1 s of the time.

**Fix.** The source describes only the tables whose names occur in the queries.

**Test.** `describe_the_other_tables_only_if_a_query_needs_them`. The time was not measured again.

**Limits.** All tables are still read while a query or table has an error, or a query names an enum that only another table has.
