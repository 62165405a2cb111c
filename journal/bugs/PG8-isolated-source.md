# PG8: a source that was cut off from PostgreSQL kept its role

**Found by** an independent model that tested the source under faults.

**Symptom.** A commit took 22 s, although a ready standby reached PostgreSQL.

**Cause.** The source counted as impaired only after its sockets had timed out.

**Fix.** `watch_isolation` ends the session once the control connection has been silent for 2 s, a new connection for 2 s more, and a standby reports that it is ready.
Shorter socket timeouts were rejected: without a standby, they would only discard running copies.

At first it ran only beside the stream, so a source that was cut off during a snapshot kept its role for 17 s. It now covers the whole session.

**Tests.** `hand_over_when_the_active_source_is_cut_off_from_postgres` and `hand_over_when_the_active_source_is_cut_off_during_a_snapshot`.

**Cost.** A partition of about 5 s now causes a handover, which starts a running snapshot again.
