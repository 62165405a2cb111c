# N154: a simulated primary took over a PostgreSQL log

**Found by** an independent model that tested the operator's tools.

**Symptom.** After `livejoin up` was repeated without `--postgres`, old rows were served as current, and a revoked member passed a guard.
The primary acknowledged a commit that the next source discarded.

**Cause.** The primary became active on any log.

**Fix.** It does not request the epoch of a log whose application a source deployed, and exits with an error that names `--postgres`.
The logs of `76a3214` have no settings, and are recognized by their directory checksum of 0.

The reverse already held: a source refuses a simulated primary's log, changes no row, and lets a primary take over.

**Tests.** `refuse_a_simulated_primary_on_a_released_or_new_log_of_postgres`, `keep_the_log_of_a_simulated_primary_when_a_postgres_source_starts`.

**Cost.** A copy of a database can no longer be continued with the simulated primary.
