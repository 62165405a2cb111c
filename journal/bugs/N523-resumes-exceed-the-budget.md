# N523, N525, N527: resumes aborted both engines, again after each restart

**Found by** an independent model that tested deploys.

**Symptom.** After a deploy that read a further column, both engines failed to allocate memory: with `--in-memory` and rows of 58% of the
budget (N523), with 16 partitions on disk and tabs that reconnected (N525), and with PostgreSQL and connected tabs (N527). The same resumes followed a restart.

**Cause.** A resume without a base loads its inputs from the log. The limit of an eighth of the budget applied to each of eight concurrent reads, and
not at all with `--in-memory`. No read considered the memory pressure.

**Fix.** All reads share the limit, with their changes. Above it, blocked reads and then the newest are cancelled and repeated, and fewer run at a time.
The oldest that can finish stays, so there is progress. Only one whose rows alone exceed the limit causes a reset. With `--in-memory` the limit applies from
65% of the budget, and from 80% every engine has a quarter of it, since small rows take several times their encoded size.
On disk, these deploys no longer load rows at all ([N522](N522-copy-resets-connected-tabs.md), [N524](N524-further-column-expires-tokens.md)).

**Tests.** `repeat_the_reads_that_exceed_resume_bytes_max_together` and `limit_the_reads_of_an_engine_without_a_store_while_memory_is_low` in `crates/engine`.
No engine aborted in the three cases on real processes, or with 3M small rows in memory.

**Cost and limit.** A cancelled read is loaded twice. A resume for which `--in-memory` has no room gets an `expired` reset. Memory is sampled every 100 ms,
and the indexes that an evaluation builds are not counted, so the bound is approximate.
