# JSON with 101 levels was accepted

**Found by** an independent model that tested the SQL layer, as a lead.

**Symptom.** An empty array or object at level 101 passed the limit of 100.

**Cause.** The depth was checked per value, and an empty container has none.

**Fix.** The check counts containers. Stored rows are still validated with the previous bound.

**Tests.** `refuse_json_beyond_100_levels` in `sql`.

**Cost.** None.
