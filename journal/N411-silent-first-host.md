# N411: a silent first host pauses the stream at every probe

**Found** by an independent model that tested the PostgreSQL source.
With `host=db1,db2` and a silent `db1`, deliveries stopped for 8 s of every 15 s.

**Cause.** Each new connection spent `connect_timeout` on `db1`, and a probe above 2 s pauses the stream.

**Fix.** A host whose last attempt timed out delays the next host by 250 ms. Its attempt continues, and any response restores its rank. Preferring the
last good host was rejected: the probe would never leave a former primary.

**Test.** `keep_streaming_while_the_first_host_is_silent`.

**Cost and limits.** The first attempt after the host falls silent takes the whole timeout, so the stream pauses once, for 8 s.
In the original case, 12 of 90 commits took over 2 s, instead of 35.

**Expected failure** for what remains: `keep_streaming_when_the_first_host_falls_silent`.
