# N156: the upgrade resets unchanged queries

**Found by** an independent model that tested the operator's tools.

**Symptom.** After an upgrade from `76a3214` with the same files, a query that could use a routing got a `query_changed` reset with the
right rows. The changelog said that it would resume.

**Cause,** from reading the code. The fingerprint of such a query has a further field.

**State.** It was not fixed. The longer row keys of [K18](K18-row-id-collision.md) make the upgrade reset every subscription once, which
the changelog states as a cost of that fix. It has no test.
