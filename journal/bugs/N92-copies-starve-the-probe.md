# N92: the source's copies starve its own probe

**Found** by an independent model that tested the PostgreSQL source. With `CONNECTION LIMIT 9`, eight copies restarted every 10 s
for good.

**Cause.** Since the fix of A8 a failed probe ends the session, and the copies had taken every connection.

**Fix.** Each stream that ends with SQLSTATE 53300 halves the number of concurrent copies, down to one.

**Test.** `copy_fewer_tables_at_once_after_the_copies_took_every_connection`.

**Cost and limits.** Up to three pauses of 5 s. The number stays low until the source is activated again.
