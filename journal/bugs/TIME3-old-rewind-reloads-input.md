# TIME3: a rewind past a commit of over 90 s ago loads its input again

**Found by** an independent model that tested the core.

**Symptom.** A rewind discarded one changed row of 4M, 95 s after its commit. Both replicas loaded the input, and the next commit arrived after 5 s.

**Cause.** An engine undoes changes from its history in memory, which covers `STORED_HISTORY_DURATION`, and less after a bulk import. It does not use its older bases or
the log for that.

**State.** Open. No fix has been attempted.

**Test.** The expected failure `load_no_input_for_a_rewind_within_the_retention` in `crates/simulation`. After 5 s, the same rewind loads nothing.
