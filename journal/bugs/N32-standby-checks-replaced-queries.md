# N32: a standby checks queries that a deploy has replaced

**Found** by an independent model that tested the PostgreSQL source.
After a column that only those read was dropped, the standby was not ready, and `livejoin up` did not restart.

**Cause.** Both compiled `--app`, although the source would run the log's files.

**Fix.** The standby checks the directory only if it would deploy it. Once a cluster has been ready, which the file `deployed` in its data directory records,
`up --postgres` requires only a usable server, and warns of the directory.

**Test.** `check_a_standby_with_the_deployed_queries`.

**Cost and limits.** A mistake in an edited directory is then a warning of `up`, and the previous queries run.
