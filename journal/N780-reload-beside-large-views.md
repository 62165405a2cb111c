# N780: the reload of an input beside large views exceeds `RLIMIT_DATA`

**Found by** the developer who varied the case of [N682](N682-rows-from-bases-are-not-counted.md). It also occurs without that fix.

**Symptom.** An engine had a budget and an `RLIMIT_DATA` of 512 MiB, and a connected tab's views had brought it to 350 to 410 MiB. A deploy on the built-in primary read a
further column. The engine failed to allocate memory, in one run 1.5 s after the deploy. The other engine survived each time. Without `RLIMIT_DATA`, two runs peaked
at 462 and 472 MiB, within the budget.

**Cause.** Not proven. The input is loaded again while its views keep their rows, and the load may queue an eighth of the budget at any memory pressure.
`RLIMIT_DATA` also counts mappings that are not resident, which the node does not measure.

**State.** Open. A quarter of that queue under memory pressure was not enough: two of five runs still aborted, so the change was not kept.

**Test.** The expected failure `shorten_the_load_queue_while_memory_is_low` in `crates/engine`. It shows only the queue, not the abort.
