# PG5: a refused connection closed the working stream

**Found by** an independent model that adopted livejoin as a new user would. TOOL20 includes its message.

**Symptom.** At `max_connections`, or after a change of the password, every tab stopped, and `status` said "No primary is active".

**Cause.** `watch_url` treated every failed probe as a possible failover.

**Fix.** A probe that finds no free connection uses a WAL sender, which has a limit of its own, and so still proves the server. After any other refused login the source
streams without attestations, and hands over only to a ready standby. `status` names an active source that does not stream.

A probe that no server answers still pauses the stream, since that is what a failover looks like. Mutation ids are still confirmed: a confirmation says that a version
includes a commit, which holds on a former primary too, and a later rewind is reported as after any lossy failover.

**Tests.** `keep_streaming_while_the_application_has_every_connection`, `keep_streaming_while_the_login_is_refused_until_a_standby_can_connect` and `name_an_active_source_that_cannot_connect`.

**Cost.** If a new primary refuses the login and the former one keeps running, its commits are delivered, marked as stale.
