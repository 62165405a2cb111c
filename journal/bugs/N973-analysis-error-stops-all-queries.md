# N973: an overload that fails one query's analysis stops all queries

**Found** by an independent model that tested the fixes of migrations.

**Symptom.** After a migration created an operator `>` outside any operator class, a row comparison ended every session with SQLSTATE 0A000.

**Cause.** The test for overloads took every error outside class 42 for one of the session.

**Fix.** The classes 0A and 22 refuse that query alone.

**Test.** `refuse_the_query_whose_analysis_an_overload_makes_fail`.

**Cost.** None.
