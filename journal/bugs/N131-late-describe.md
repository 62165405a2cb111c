# N131: a version in `describe` entered shared fetches

**Found by** an independent model that tested the clients.

**Symptom.** A client sent `describe` with an unreached version after its first result, and its view then failed. Other users of
the gateway got no first result for the views that it requested next.

**Cause.** The fix of N61 made that version a lower bound of updates. With every view failed there is no frontier, so the bound
became the version of the connection, which fetches trust.

**Fix.** `previous` counts only before the connection has a version.

**Test.** `report_a_failure_at_its_version_after_a_late_describe`.

**Cost.** None.
