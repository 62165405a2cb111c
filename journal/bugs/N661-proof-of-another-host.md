# N661: the WAL proof reads another host of the URL

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
The restored first host refused one connection, the original second host proved its own commits, and a lost one was confirmed.

**Cause.** Only the connections before and after the proof were compared with the server of the session.

**Fix.** Each one is, and is opened again for up to 5 s if it has reached another server.

**Test.** `read_no_wal_from_another_server_than_that_of_the_session`.
