# N522: the copy of a large table reset and stalled unchanged queries

**Found by** an independent model that tested deploys.

**Symptom.** With PostgreSQL, a deploy read a further column of 1.5M rows in one partition. All 20 connected tabs of an unchanged query got
nothing for 14 to 19 s, and then an `expired` reset.

**Cause.** The views end at the switch to the copy, before their last change is delivered, so they resume from below it ([N151](N151-resume-across-a-copy.md)).
The engine first loaded the incomplete copy from the log, which exceeded 128 MiB, and it then gave up. The replaced table would have been loaded whole too.

**Fix.** The replaced table is read first, key by key from its bases, which the store keeps as in [N524](N524-further-column-expires-tokens.md).

**Failed attempt.** Keeping those bases alone passed a simulated test, in which the copy was empty at the resume's position. On real processes all 20 tabs were still reset.

**Second fix.** A stall of 4 to 9 s remained, since engines learn of the copy only at the switch. They now [keep the input and its views](../further-columns.md) across it.

**Tests.** In `crates/simulation`: `resume_above_resume_bytes_max_across_the_copy_of_a_table`, `deliver_to_unchanged_queries_while_the_copy_of_their_table_is_loaded` and
`end_no_view_of_an_unchanged_query`.

**Cost.** The application has a further field from cluster version 13 on. Each engine reopens its feed at the switch.

**What remains.** The views still end before `finalize-upgrade`, and if the copy may differ from the table: with a row above 120 MiB, or a stale generated value. The expected failure is
`continue_an_input_with_a_stale_generated_value_across_its_copy` among the PostgreSQL tests.
