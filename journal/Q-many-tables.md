# With 5,000 tables, each new column stops deliveries (open)

**Found** as a lead by an independent model that tested the PostgreSQL source.

**Symptom.** Each added column stopped deliveries for 5 s on `76a3214`. A later measurement, after the other fixes of the source, gave 1.5 s.

**Cause.** The source reads the catalog again before it continues. That query took about 1 s of the time.

**Fix.** None was tried.

**Test.** None, since only the elapsed time shows it.
