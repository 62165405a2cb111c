# TIME3: a rewind past a commit of over 90 s ago loads its input again

**Found by** an independent model that tested the core.

**Symptom.** A rewind discarded one changed row of 4M, 95 s after its commit. Both replicas loaded the input, and the next commit arrived after 5 s.

**Cause.** An engine undoes changes from its history in memory, which covers `STORED_HISTORY_DURATION`, and less after a bulk import. It does not use its older bases or
the log for that.

**Fix.** The store keeps its earlier bases for resumes. The engine returns to the newest one without a discarded change (`Store::revert_base`), and offers it to the reader as held
rows, as after a restart. So only the changes since that base are read. A longer history in memory was rejected: it costs memory in proportion to the write rate, all the time.

**What remains.** The views of that input are computed again. The input is still loaded if no base precedes the fork: the engine has loaded it or a further column of it since, or has no store.
The expected failure of [T2002](T2002-rewind-to-before-a-further-column.md) shows that.
An import shortly before the fork is [read again](T2401-rewind-reads-an-import-again.md).

**Tests.** `load_no_input_for_a_rewind_within_the_retention` and `load_no_input_for_a_rewind_of_changes_that_its_base_contains` in `crates/simulation`.
