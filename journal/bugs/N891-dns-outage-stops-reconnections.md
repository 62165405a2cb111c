# N891: during a DNS outage, a short pause of a log server lasts until DNS returns

**Found by** an independent model that tested the files in `deploy/` as processes.

**Symptom.** The log servers had host names, and the DNS server stopped answering. A log server that was paused for 5 s never rejoined. After a
second such pause nothing committed for the rest of the outage, although all nodes ran at their old addresses.

**Cause.** Every new link resolved its host name again, and failed with the lookup.

**Fix.** A process keeps the last result for each name, and uses it if a lookup fails or takes over 100 ms. The slow lookup continues, and the next
connection uses its result, so a slow DNS server does not hide a move. An outdated address is safe, because the handshake proves the cluster
and a link names the intended log server (N502).

PostgreSQL's host name is still resolved for every connection: a hosted database moves it in a failover, and the old address may be a former primary.
A process that starts during the outage has no earlier result.

**Tests.** `use_the_last_address_during_a_dns_outage` and `use_the_result_of_a_slow_lookup_for_the_next_connection` in `crates/runtime`.

**Cost.** With lookups above 100 ms, the first connection after a move goes to the old address.
