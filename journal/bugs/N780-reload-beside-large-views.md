# N780: the reload of an input beside large views exceeds `RLIMIT_DATA`

**Found by** the developer who varied the case of [N682](N682-rows-from-bases-are-not-counted.md). It also occurs without that fix.

**Symptom.** An engine had a budget and an `RLIMIT_DATA` of 512 MiB, and a connected tab's views had brought it to 350 to 410 MiB. A deploy on the built-in primary read a
further column. The engine failed to allocate memory, in one run 1.5 s after the deploy. The other engine survived each time. Without `RLIMIT_DATA`, two runs peaked
at 462 and 472 MiB, within the budget.

**Cause.** The node measures resident memory, but `RLIMIT_DATA` counts mappings. In a rerun those exceeded it by 65 to 120 MiB: 41 MiB outside the allocator's arenas, and the
untouched parts of its pages. So the engine aborted at 75 to 84% of the budget, before or just after it starts to end views at 80%. The reload is only what adds the last
megabytes: the store's threads map pages for their sorts, and the resumes of the ended views then build their state beside the new views. If the other engine takes over
the views, it can abort too.

**Failed attempts.** A quarter of the load's queue under memory pressure: two of five runs still aborted. A 64th of it, so that one thread sorts at a time: resident memory
then grew by only 8 MiB, but the mappings by 29 MiB, and three of three runs aborted. Neither change was kept.

**State.** Open. The pressure would have to follow the mappings, but those grow by whole arenas of 128 MiB or more long before their memory is used. A `--memory-bytes-max`
of at most three quarters of `RLIMIT_DATA` leaves the observed margin.

The pool has since been limited to 70% of the budget, and the load's queue shrinks with its free bytes. The case has not been repeated on real processes.

**Test.** `shorten_the_load_queue_while_memory_is_low` in `crates/engine` shows only the queue, not the abort.
