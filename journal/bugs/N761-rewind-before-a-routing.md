# N761: a rewind to before a routing was complete reset results that had survived

**Found by** an independent model that checked recorded histories.

**Symptom.** A deploy added a query that read a further column through the route of an unchanged query. A rewind to before that deploy discarded only
a commit of another table, but the subscriptions of the unchanged query got a `rewind` reset. Their next delivery took 2.3 s at 2M rows and 5.8 s at 5M,
in one run each on a loaded machine.

**Cause.** The rewind withdraws the routing, and the writer builds it again. The engine treated a routing that is incomplete at the fork like an incomplete
table, and reset every discarded version without comparing results. The simulation's checks allowed that reset.

**Fix.** The engine computes the result at the fork without the later routings. It never tries them first, as a resume without a rewind does, and takes no
cached checksum as proof: an incomplete routing can equal the discarded result by chance. If the result at the fork is unavailable, the reason stays `rewind`.
The simulation now allows the reset only where it would allow `expired`.

**Test.** `reset_only_the_discarded_results_of_a_rebuilt_routing` in `crates/simulation`.

**Cost.** These resumes wait for a read of the table from a base or from the log, also those that end with a reset.

**Second fix.** The rewind withdrew the whole routing, also the columns that were complete at the fork. The schema now has a position per column (`Routing::earlier_positions`), so the
unchanged queries keep their routing: `keep_the_earlier_columns_of_a_routing_at_a_rewind_to_before_a_further_one`.

**Still open.** A routing that was added after the fork's position has no rows there. Its queries wait while the engines load the table, and waiting for the writer to build it again would
take as long. The fork would have to spare the routing's streams, and correct only the rows that the discarded commits changed. That was not attempted. The expected failure is
`bound_the_rows_that_a_rewind_to_before_a_routing_loads`.

The reset of a surviving result above 128 MiB is [fixed](../resumes-with-as-of.md).
