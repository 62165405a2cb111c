# T2302: a slow login refusal returned the source to a former primary

**Found by** an independent model that tested the fix of [PG13](PG13-return-to-a-former-primary.md).

**Symptom.** The URL listed a promoted standby and its former primary, which still ran. The first took over 750 ms to refuse the login. The source reloaded from the second,
and a user who was revoked on the first got rows again, without `stale`.

**Cause.** The source refused an earlier timeline only if it had seen an earlier host refuse the login. An attempt that outlasts its delay reports no error.
The same rule missed a new primary that restarts, a former primary that returns as the first host, and any return during a reload, when the log named no server.

**Fix.** With several hosts in the URL, the source never moves to an earlier timeline of the same cluster, whatever the other hosts do. The checkpoint names the server of an unfinished reload
(`Origin::reload_server`, which `540a432` ignores). Awaiting the deferred attempts was rejected, since it closes only the first case.

**Tests.** `stay_with_a_promoted_standby_whose_login_refusal_is_slow`, `refuse_a_former_primary_that_returns_as_the_first_host` and
`refuse_a_former_primary_while_its_successor_is_down_during_a_reload`.

**Cost.** Results are `stale` while the URL leads to a former primary, even if a later host is the current one. A deliberate return to an earlier timeline needs a URL with one host, as the error says.
With one host, the source follows wherever that name leads, since a former primary there looks like a restored disk.
