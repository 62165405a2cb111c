# T1001: a lane with half of its views closed frees little before a refusal

**Found by** an independent model that tested the fixes of T601 to T604. It is open, as the remainder of [T603](T603-unused-capacity-stays.md).

**Symptom.** After a tenant closed 24 of 50 views on an engine of 256 MiB, 10 or 11 further views fit, against 27 if those were never opened.

**Cause,** not traced. The operators' tables grow by doubling, so a rebuild above half of the rows reaches the same capacity.

**Test.** None. The dataflow's `row_capacity` does not show it: after 24 of 50 views are closed and the lane is rebuilt, it equals that of 26 new views. A test must count allocated bytes.

An attempt in the simulation, which counts the heap, did not reproduce it. With views of a `count(DISTINCT ...)` over a join, 29 and 30 further views fit, against 30 and 31 if the closed ones were
never opened. With large results the counts were erratic, probably because all simulated nodes share that heap: no fewer views fit, but the engine then ended 63 to 81 views instead of at most 2.
