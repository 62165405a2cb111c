# N546: a view that was withheld from its first result on was never `stale`

**Found by** an independent model that tested the promises.

**Symptom.** A tab opened a view whose deltas exceeded the rate of its engine's link. After 20 s it was 12 s behind, and had no `stale`.

**Cause.** While no frontier lags, a gateway checks only the connections that wait for something. For a withheld view it used the frontier from before
`Withheld`. A view without an answer had none, so it was left out for as long as it stayed withheld.

**Fix.** The lowest frontier includes the current frontier of each withheld view, which is at least the version of its newest event.

**Test.** `report_a_view_that_is_withheld_from_its_first_result_on`.

**Cost.** One lookup per withheld view every 200 ms.
