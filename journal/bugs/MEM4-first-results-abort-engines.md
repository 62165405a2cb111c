# MEM4: concurrent joins aborted both engines in a loop

**Found by** an independent model that tested the limits under stress.

**Symptom.** 40 tenants opened a join of 80 MB at once. Both engines failed to allocate memory, and again after each restart.

**Cause.** Only responses with a range of 32 KiB or more waited for memory, and each key of this join has 16 kB.

**Fix.** The scheduler pauses the lanes that read, whatever the size of their keys, and the store's reads in flight are limited by the pool. [The design](../memory-admission.md) also has a first attempt that hung.

**Test.** `answer_every_request_at_a_full_pool_and_recover_afterwards` in `crates/livejoin`; `update_a_live_view_while_the_hydration_of_its_lane_is_paused` in `crates/dataflow`, whose seeded schedules now pause hydrations too.

**Cost.** See the design.
