# Q: the first read of a new index delays unchanged queries (open)

**Found by** the developer of the fix of [O1](O1-reload-after-a-deploy.md), on real processes with a development build.

**Symptom.** A deploy added a query that needs a new index of a table with 5M rows. About 1 s after its first subscription, a commit took
1.6 to 2.7 s to reach an unchanged query, and 4.2 s with 10,000 views.

**Probable cause,** from the code and that timing. The read waits while the store sorts the rows. After 0.8 s, `find_stalls` reports the
input as unavailable, and gateways move all its views at once to the other replica, which has none of their rows in memory.

**Fix.** None was tried. A sort that makes progress should not count as a stalled disk.

**Test.** None yet.
