# N1101: a change that the gateway held back was no lag

**Found by** an independent model that tested [round trips](../round-trip-age.md).

**Symptom.** With `--min-update-interval-ms 5000`, rows were up to 5 s old and never `stale`.

**Cause.** The lag was that of the frontiers, which pacing and gaps do not lower.

**Fix.** A connection with an unsent change is watched, and measured at the highest version below that change and outside every gap.
Its own version would not do: on a quiet connection, that is old although the rows are not.

**Test.** `report_a_change_that_the_update_interval_delays` in `crates/gateway`. No test covers a gap.

**Limit.** A paced reset counts from the version of its answer, so the lag before that answer does not add to `--max-reset-delay-ms`.
