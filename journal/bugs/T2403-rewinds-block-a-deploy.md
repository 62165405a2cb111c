# T2403: a deploy never returned while rewinds recurred

**Found by** an independent model that tested deploys. It came with [preloading](../further-columns.md#design), and is in no release.

**Symptom.** A deploy read a further column of 2M rows, while one commit of that partition was rewound every 1 or 2 s. It had no reply within 45 and 60 s, and every further deploy got 503.

**Cause.** Each rewind of an input starts its replacement again. The writer took the bytes of the repeated loads for progress.

**Fix.** After rewinds have cancelled three attempts, the engine drops the input and loads it, which no rewind cancels. The deploy then returned after 4 and 6 s, and its query answered 3 and 4.4 s
later, in a debug build on a shared machine. `540a432` replies at once, and answers after 3.8 s.

**Rejected.** If repeated bytes did not count as progress, the deploy would switch after 20 s. But the replacement would still start again, so the changed query would wait until the rewinds end.

**What remains.** The input's views end and wait for that load: the slowest deliveries took 4.8 and 6.1 s. Avoiding that needs a widening that survives a rewind, whose history has narrow rows.

**Tests.** `finish_the_load_of_a_further_column_while_rewinds_recur` and `keep_results_exact_across_recurring_rewinds` in `crates/simulation`. Expected to fail: `keep_unchanged_views_open_while_rewinds_recur`.
