# N1101: a change that the gateway held back was no lag

**Found by** an independent model that tested [round trips](../round-trip-age.md).

**Symptom.** With `--min-update-interval-ms 5000`, rows were up to 5 s old and never `stale`.

**Cause.** The lag was that of the frontiers, which pacing and gaps do not lower.

**Fix.** A connection with an unsent change is watched, and measured at the highest version below that change and outside every gap.
Its own version would not do: on a quiet connection, that is old although the rows are not.

**Test.** `report_a_change_that_the_update_interval_delays` in `crates/gateway`. No test covers a gap.

**Second fix.** A paced reset counted from the version of its answer, so the lag before that answer did not add to `--max-reset-delay-ms`. It now counts
from the frontier at which the cursor was detached: `add_the_wait_for_a_reset_to_its_pacing`.
