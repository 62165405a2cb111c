# N411: a silent first host pauses the stream at every probe

**Found** by an independent model that tested the PostgreSQL source.
With `host=db1,db2` and a silent `db1`, deliveries stopped for 8 s of every 15 s.

**Cause.** Each new connection spent `connect_timeout` on `db1`, and a probe above 2 s pauses the stream.

**Fix.** A host whose last attempt timed out delays the next host by 250 ms. Its attempt continues, and any response restores its rank. Preferring the
last good host was rejected: the probe would never leave a former primary.

That fix left one pause of 8 s, in the first attempt after the host fell silent. A host before the primary has failed its last attempt too, as a
standby or by refusing, so such a host now delays the next by 750 ms. A host whose last attempt succeeded still gets the whole timeout.

**Tests.** `keep_streaming_while_the_first_host_is_silent` and `keep_streaming_when_the_first_host_falls_silent`.

**Cost and limits.** If a newly promoted first host needs over 750 ms for a connection while the former primary still runs, one more probe can reach
the former. A primary that falls silent costs one probe interval and one `connect_timeout`: the first result after that failover took 16 s, instead of 57 s.
