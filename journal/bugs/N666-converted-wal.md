# N666: physical WAL is converted as text

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
With `LATIN1` or `SQL_ASCII`, a failover could report every commit as `rewound`.

**Cause.** The connection parsed the WAL as `pgoutput` messages, to convert their text.

**Fix.** Physical replication turns the conversion off.

**Test.** `convert_no_wal_of_a_database_with_a_single_byte_encoding`.
