# PG8: a source that was cut off from PostgreSQL kept its role

**Found by** an independent model that tested the source under faults.

**Symptom.** A commit took 22 s, although a ready standby reached PostgreSQL.

**Cause.** The source counted as impaired only after its sockets had timed out.

**Fix.** `watch_isolation` ends the session once the control connection has been silent for 2 s, a new connection for 2 s more, and a standby reports that it is ready.
Shorter socket timeouts were rejected: without a standby, they would only discard running copies.

**Tests.** `hand_over_when_the_active_source_is_cut_off_from_postgres`.

**Cost.** A partition of about 5 s now causes a handover. During a snapshot, the timeouts of the sockets still decide.
The expected failure is `hand_over_when_the_active_source_is_cut_off_during_a_snapshot`.
