# MEM1: an import beside one open page aborted the engine

**Found by** an independent model that tested the limits under stress.

**Symptom.** During an import of 6M small rows into a list with three orders, an engine with a budget of 1 GiB failed to allocate memory.

**Cause.** The limits of the history and of the unmerged changes counted about 110 and 40 bytes per row, but an applied row takes 650 with its index entries. Nothing tied the backlog of
large records to memory, and nothing kept it from outrunning eviction.

**Fix.** The dataflow counts the index entries of each change until its merge, and the pool's share for both buffers is scaled by them. An input also pauses while the backlog is half full.
From 75% of the pool, large records may add a quarter of the free bytes per sweep. A backlog that is full meanwhile reloads its input instead of applying it at once.

**Test.** `answer_every_request_at_a_full_pool_and_recover_afterwards` in `crates/livejoin`; `count_absent_keys_and_the_index_entries_of_unmerged_changes` in `crates/dataflow`. The tester's case peaks at 768 MiB.

**Cost.** A small engine merges an import in smaller batches, and keeps a shorter history of it.
