# Q: the first read of a new index delayed unchanged queries

**Found by** the developer of the fix of [O1](O1-reload-after-a-deploy.md), on real processes with a development build.

**Symptom.** A deploy added a query that needs a new index of a table with 5M rows. About 1 s after its first subscription, a commit took
1.6 to 2.7 s to reach an unchanged query, and 4.2 s with 10,000 views. With a release build, all 1,001 views moved to the other engine and back.

**Cause.** The read waits while the store sorts the rows. After 0.8 s, `find_stalls` reported the input as unavailable, and gateways moved all
its views at once to the other replica, which had none of their rows in memory and lacked the same index.

**Fix.** While an index is built, its input is stalled only if the store has read and written nothing for 2 s, which covers the sort of one chunk.
After a build has failed to write, as on a full disk, its retries do not count as progress.

**Tests.** `move_no_view_while_an_index_is_sorted` and `move_views_when_the_build_of_an_index_makes_no_progress` in `crates/simulation`;
`report_the_progress_of_an_index_build_until_it_fails` in `crates/store`.

**Cost.** If a disk hangs while an index of an input is built, that input's views move after 2.8 s instead of 0.8 s.
