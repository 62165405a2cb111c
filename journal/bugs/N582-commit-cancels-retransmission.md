# N582: a refused record was repeated only after 500 ms

**Found by** the developer of the engine, when an unrelated change shifted the random choices of a simulated test.

**Symptom.** With five log servers, a commit waited 800 ms across a change of the leader, in 1 of 40 seeds. The others took 240 to 360 ms.

**Cause.** The new leader accepted two records and refused the next ones. A refusal schedules a retransmission after 20 ms, but the commit of the first two cancelled it.

**Fix.** A commit keeps that deadline while appends are unanswered. In 200 seeds, the longest wait is then 360 ms.

**Test.** `retransmit_a_refused_append_although_an_earlier_one_commits` in `crates/writer`. It was not reproduced on real processes.

**Cost.** A record may be sent once more than necessary.
