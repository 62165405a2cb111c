# The cost of a membership policy

**Question.** A guard leaves views shared between users. A policy that reads the user's id makes one view per user. The target allows 1.25 times the guard's cores and memory.

**Method.** The two patches of `experiments/membership-policy`, on development builds of `67f678b`, alternately, with seeds 1 to 3, on three cores of a shared machine:
`livejoin bench --scale 0.025 --history-scale 0 --engines 2 --duration 15`. All runs passed, with a standby share above 0.99.

| | Guard | Policy | Ratio in each pair |
| --- | --- | --- | --- |
| Service cores | 1.37, 1.23, 1.30 | 1.50, 1.48, 1.55 | 1.10, 1.20, 1.19 |
| Service memory, MiB | 1,741, 1,635, 1,675 | 2,065, 2,143, 2,085 | 1.19, 1.31, 1.24 |
| Engine cores | 0.59, 0.54, 0.58 | 0.80, 0.81, 0.82 | 1.36, 1.50, 1.41 |
| Engine memory, MiB | 948, 937, 959 | 1,362, 1,423, 1,454 | 1.44, 1.52, 1.52 |

**Result.** At this scale the log's fixed cost hides part of the difference. The engines' share grows with the scale, so the target probably is missed at the peak.

**Not built.** The policy's truth value as a part of the view's key would restore sharing. A gateway would have to move a subscription between two views at the commit that changes a membership.
