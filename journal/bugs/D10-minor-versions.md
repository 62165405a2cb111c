# D10: old minor versions of PostgreSQL lose decoded changes

**Cause.** If `ALTER PUBLICATION ... ADD TABLE` commits while another transaction writes, the decoder keeps its old cache entry, and omits the table's later changes too.
The source publishes tables while it streams, and cannot see what is missing.

| PostgreSQL's commit on branch 15 | First releases, from `git tag --contains` on each branch |
| --- | --- |
| `9f21be08e88` distributes the invalidations | 15.13, 16.9, 17.5, 18.0 |
| `fc0fb77c550` stops their exponential growth, which exhausted the WAL sender's memory | 15.14, 16.10, 17.6, 18.0 |

**Fix.** `check` and the sources refuse a server without both, and name the version to install.

**Test.** `refuse_the_versions_without_the_fixes_of_logical_decoding`. No old server was run.
