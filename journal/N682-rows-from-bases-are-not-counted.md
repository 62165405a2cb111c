# N682: the rows that resumes read from bases aborted both engines

**Found by** an independent model that tested the memory limits.

**Symptom.** One tab had eight aggregates over a table of 50 MB, each joined to another table. After a deploy that read a further column, engines with a
budget of 512 MiB failed to allocate memory.

**Cause.** Each set of inputs has its own read, with its own copy of the rows. The limit of [N523](N523-resumes-exceed-the-budget.md) counted only bytes from the log,
so eight reads from bases ran at once.

**Fix.** Rows from bases count toward the shared limit. Above it, all reads but the oldest can be cancelled and repeated. No resume is refused for such rows.

**Test.** `repeat_the_reads_whose_rows_from_bases_exceed_resume_bytes_max_together` in `crates/engine`.

**Cost.** Large resumes run one after the other, and later resumes wait for them.

**Still open.** The oldest read has no limit and never evicts, so the rows of its views can be in memory twice. On real processes, the case with PostgreSQL now peaks
at 410 MiB, but the one with the built-in primary, which starts from 381 MiB, still aborts both engines. Expected failure: `limit_the_rows_that_one_read_keeps_from_bases`.
