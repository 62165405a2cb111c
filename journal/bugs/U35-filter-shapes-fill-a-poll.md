# U35: one tenant's new filter shapes filled the engine's polls

**Found by** the developer of [declared filters](../declared-filters.md).

**Symptom.** While one tenant sent a stream of new filter shapes, other tenants waited about 0.1 s, and up to 3.7 s in a debug build.

**Cause.** A shape is planned when its first view is created. That counted as one attempt of a fetch, and a poll makes up to 32.

**Fix.** Such a fetch waits in a queue in which tenants alternate, and a poll plans one shape. Updates and other fetches run in between.

**Rejected.** Another thread: the engine's logic would no longer be deterministic, unless planning became a job like those of the disk.

**Test.** `bound_the_filter_shapes_that_one_poll_plans_for_a_tenant` in `crates/simulation`, formerly an expected failure. The delays were not measured again on real processes.

**Cost.** One more poll for the first view of a shape. The planning of a single shape still cannot be interrupted.
