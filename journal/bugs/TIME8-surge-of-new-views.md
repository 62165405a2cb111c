# TIME8: a surge of new views delays first results and deliveries

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** At ten times the peak's churn, open tabs waited 3.2 s, and new ones 19 s. The engines' event loops were 82% busy.

**Cause.** Each view is built on two engines, and the reads and indexing for a standby are not deferred like its plans. That is from the code and the test; the run at
full size had no control without standbys.

**State.** Open. No fix has been attempted. See [U47](U47-standbys-saturate-engines.md).

**Test.** The expected failure `answer_a_surge_of_new_views_that_the_engines_hold_without_standbys` in `crates/simulation`. The last first result follows the surge by 0.2
s without standbys, and by 8 s with them. It does not show the open tabs' delay.
