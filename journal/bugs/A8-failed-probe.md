# A8: a source follows a former primary while its probe fails

**Found** by an independent model that tested suspected bugs.
After a failover the role had no free connection on the new primary. The former one's rows kept arriving.

**Cause.** A failed probe was only logged.

**Fix.** After a failed probe the source applies nothing, retries for 5 s, and then ends the session, which shows the error and offers the role
to a standby. A probe that reaches a standby ends it at once.

**Test.** `stop_following_a_server_while_new_connections_fail`.

**Cost.** Results stop while a healthy primary refuses new connections, since the two cases look alike.
