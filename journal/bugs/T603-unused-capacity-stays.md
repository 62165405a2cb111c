# T603 and T604: a lane kept its capacity while over a quarter of its rows stayed

**Found by** an independent model that tested the new memory admission. T604 was a regression of that change.

**Symptom.** T603: teams opened 10 views and kept 3, and the fourth team was refused at 42% of what fits. T604: one team's import filled the pool, the engine ended most of its views,
and still refused all other tenants.

**Cause.** A lane was [rebuilt](MEM6-closed-views-keep-memory.md) only below a quarter of its peak, whatever the state of the pool. The estimates count rows, so nothing saw the unused capacity.

**Fix.** A reclamation rebuilds every lane with a quarter of its capacity unused, before the lane's next record, and is complete only afterwards. The rows that a running rebuild will take again
do not count as free for large hydrations.

**Test.** `free_the_capacity_of_a_third_of_a_lane_on_request` in `crates/dataflow`, whose seeded schedules request rebuilds too.

**Cost.** While memory is short, the open views of such a lane wait for one evaluation, of up to three quarters of its peak. Up to a quarter of a lane's capacity can stay unused.
