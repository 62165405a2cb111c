# H28: a failover during a reload is never followed

**Found** by an independent model that tested the PostgreSQL source. The source waited for a hung former primary.

**Cause.** Only the stream watched the URL. `953ba5e` made reloads rarer, which hid the bug.

**Fix.** The probe of [H27](H27-lost-backend.md) also runs during a reload, and ends it when the URL leads to another server.

**Test.** `follow_the_url_to_another_server_during_a_snapshot`.

**Cost and limits.** The few statements with which a session opens precede the probe.
