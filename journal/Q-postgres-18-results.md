# Two results differed from PostgreSQL 18

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** `extract(quarter FROM interval '-4 mons')` was 0, and is -2 in PostgreSQL 18. `'null'::jsonb::int` failed, and
is NULL there.

**Cause.** Both followed PostgreSQL 15 with every source.

**Fix.** The source records whether the server has version 18 or later, beside the other settings that results depend on.

**Tests.** `follow_the_version_of_the_database` in `data`. `extract_the_quarter_of_a_negative_interval_as_the_database_does`
compares with the installed server, and failed before with version 18.

**Cost.** None.
