# N522: the copy of a large table reset and stalled unchanged queries (partly fixed)

**Found by** an independent model that tested deploys.

**Symptom.** With PostgreSQL, a deploy read a further column of 1.5M rows in one partition. All 20 connected tabs of an unchanged query got
nothing for 14 to 19 s, and then an `expired` reset.

**Cause.** The views end at the switch to the copy, before their last change is delivered, so they resume from below it ([N151](N151-resume-across-a-copy.md)).
The engine first loaded the incomplete copy from the log, which exceeded 128 MiB, and it then gave up. The replaced table would have been loaded whole too.

**Fix.** The replaced table is read first, key by key from its bases, which the store keeps as in [N524](N524-further-column-expires-tokens.md).

**Failed attempt.** Keeping those bases alone passed a simulated test, in which the copy was empty at the resume's position. On real processes all 20 tabs were still reset.

**Remaining.** The stall: 4 to 9 s in a development build. Engines learn of the copy only at the switch. The source would have to publish the staged
table and its queries earlier, which was not tried.

**Tests.** `resume_above_resume_bytes_max_across_the_copy_of_a_table` in `crates/simulation`. Expected to fail:
`deliver_to_unchanged_queries_while_the_copy_of_their_table_is_loaded`.

**Cost.** The replaced table stays on the engines' disks for 5.5 minutes instead of 30 s.
