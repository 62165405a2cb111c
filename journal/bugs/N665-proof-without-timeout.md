# N665: the WAL proof waits for a lost backend

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
A proxy lost the server side of its connection, and the source neither reloaded nor handed over.

**Cause.** The proof had no timeout.

**Fix.** It ends after 10 s without a message, with what it has proven until then.

**Test.** `reload_if_physical_replication_gets_no_response`.

**Cost.** The commits beyond that are `rewound`.
