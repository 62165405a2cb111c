# PG13: a refused login sent the source back to a former primary

**Found by** a reviewer of the source, and confirmed by a test.

**Symptom.** The URL listed a promoted standby and then its former primary, which still ran. Once the first had no free connection, the source reloaded from the second, and served its rows as current.

**Cause.** A host that refuses the login is skipped, since it may be a standby. The periodic probe thus reached the former primary, and took that for a failover.

**Fix.** A probe that has skipped a full host tries a WAL sender, as it does with a single host. A session that has skipped a refusing host does not move to an earlier timeline of the same cluster.
Never skipping such a host was rejected: a standby that is listed first may refuse the role for good.

**Test.** `stay_with_a_promoted_standby_that_refuses_logins_while_the_old_primary_runs`.

**Cost.** After a refusal other than a full server, the stream stops until a login succeeds. During a reload the log names no timeline, so only the probe is protected.

[T2302](T2302-slow-refusal-returns-to-a-former-primary.md) replaced the session's rule with one that depends on no refusal, and holds during a reload.
