# TIME10: an overload outlasts its cause

**Found by** an independent model that tested the limits under load.

**Symptom.** With a schema without a tenant column, a surge of churn, a rewind and an engine's crash led to a collapse: 158,797 deliveries were missing 45 s after the
load had ended. That was one run.

**Cause.** From the code, and not confirmed for that run: gateways move single views, while engines pay per lane, so both replicas run most lanes during a recovery.
`is_standby_current` holds for every deferred lane, so views move to standbys that are far behind. Overdue plans drop no standbys.

A scaled-down run showed a larger cause: the rewind's index builds ([TIME5](TIME5-rewind-builds-indexes.md)) kept the store busy for over 20 s.

**Fix.** That of TIME5, and [standby partitions](../standby-partitions.md). Queued inputs count as overdue work, and the views that will return to an engine get their standbys first.

The rewind then still left the engines behind for good, since [its backlog did not drain](../poll-budgets.md). A poll's budget now grows with the inputs and plans that wait, which
`drain_the_backlog_of_a_rewind_although_more_than_a_slice_arrives_per_poll` tests. The figures below precede that fix. After it, the crash still took 31 and 45 s in scaled-down runs.

**Remaining.** The cluster recovers, but needed 14.6 and 16.4 s instead of 10. Only 28% of the views had a standby before the faults, so the others were rebuilt, as in
[C5](C5-takeover-delays-healthy-engines.md), whose expected failure `deliver_in_time_after_the_loss_of_an_engine_with_rows_on_disk` shows their wait for the disk.
The rest is the CPU time of those views. The expected failure `recover_within_10_s_of_a_crash_while_the_engines_have_no_time_for_standbys` shows it, with a fixed time per row.

Those runs were shorter and smaller than the original. One run of the original command with `13b1adcf`, on 12 cores that compilers also used, still collapsed: 183,547 deliveries were missing 45 s after the load.
Its deliveries took 4.3 s before any fault, and no view had a standby, so it was overloaded throughout the load.

Three runs of the original command with `e8f9d4ea` on an idle machine of 32 cores were current again 24, 22 and 28 s after the kill, each only after the load had ended. The slowest deliveries took 24, 22 and 38 s,
and 6.0, 2.5 and 9.8 s after the rewind. Before the faults, 16, 29 and 15% of the views had a standby. No result was wrong or missing.

**Test.** `recover_within_10_s_of_a_rewind_and_a_crash_of_a_busy_engine` in `crates/simulation`, which was an expected failure with a delay of 16 s.
