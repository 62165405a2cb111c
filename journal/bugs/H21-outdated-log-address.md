# H21: a primary keeps the address of a replaced log server

**Found by** an independent model that tested the operator's procedures.

**Symptom.** The primaries restarted before the log servers during an address change. One later crash of a log server stopped all
commits.

**Cause.** A writer took its addresses from the leader when it got its epoch, and never again. Readers did the same when they opened
their first feed.

**Fix.** Each server reports its addresses on every new link. Writers and readers adopt those of the current leader.

**Test.** `log_identity::use_the_new_address_of_a_server_if_the_primaries_restart_before_the_log_servers` in `crates/primary`.

**Cost.** None.
