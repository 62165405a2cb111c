# N502: outdated name resolution stopped all commits for good

**Found by** an independent model that tested the operator's tools.

**Symptom.** Two log servers restarted with each other's IP address, and their host names followed 5 s later. Nothing committed again.

**Cause.** No link checked which server it had reached. A link to the wrong server was answered, so it was never replaced. Its answers also made
the sender refuse the right server as "another process".

**Fix.** `Hello` names the intended server, and any other closes the link. A server's identity has its index, and a writer or reader closes
a link whose address that server lists for one of its peers. Each new link resolves the name again.

**Rejected.** Comparing indexes in writers and readers too, since their lists may have another order until they have reached the leader.

**Why it is safe.** It only closes links, which may happen at any time.

**Limit.** A writer or reader detects nothing if the server's `--log-servers` spells the address differently.

**Test.** `log_identity::continue_after_the_names_of_the_log_servers_have_resolved_to_each_other` in `crates/primary`.

**Cost.** Two fields in the link protocol.
