# TIME7: a restart of all engines takes 54 s at full size

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** Results were current 54 s after all engines had restarted from their disks, against the limit of 10 s.

**Cause.** Every view is built again, at about 500 µs each. The engines had adopted all their bases, and still received 25 GB from the log: a base lacks the last 90 s of
changes, and 48,000 resumes needed 8,000 histories. 3,607 inputs were loaded again.

**State.** Partly fixed. [The loads and histories are removed](../restart-of-all-engines.md), and `restart-all-engines` keeps its 10 s. [At full size](../full-size-verification.md), `2514a992` still took 23 s, all of it for
opening views beside the updates of those that were open.

**Test.** `resume_from_the_disks_after_a_restart_of_all_engines` in `crates/simulation` starts the engines 1 s apart, and counts their loads and histories. `tests/engine_restarts.rs` covers
the journal and the catch-up. The expected failure `deliver_within_10_s_of_a_restart_of_all_engines_with_many_views` shows the cost of the views, with a fixed time per row.
