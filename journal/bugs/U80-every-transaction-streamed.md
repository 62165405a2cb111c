# U80: a source did not start if PostgreSQL streamed every transaction

**Found by** the developers, once, in a test with unusual settings.

**Symptom.** With `debug_logical_replication_streaming = immediate`, the source never became ready, and committed about 70 markers per second.

**Cause.** A streamed transaction without rows cannot be the anchor, so it requests a marker, which was streamed too.

**Fix.** The source's connections set it to `buffered`, which needs no privilege.

**Tests.** `start_on_a_server_that_streams_every_transaction`, from PostgreSQL 16 on.

**Cost.** None.
