# N29: a migration in an earlier schema stalls all tables

**Found** by an independent model that tested the PostgreSQL source. With `search_path = app, public`, a running `TRUNCATE
app.audit` stopped the queries of `public.issues`.

**Cause.** The probe for shadowing relations looked every table's name up in every preceding schema, so it found the new row
version of the replicated table itself.

**Fix.** Each schema is probed only for the tables that it precedes.

**Test.** `pass_a_running_truncation_in_an_earlier_schema`.

**Cost and limits.** None.
