# T101: a paused tab painted old rows as `live`

**Found by** an independent model that tested the clients.

**Symptom.** A hidden tab whose process was stopped for 70 s showed its rows as `live` for 2 s.

**Cause.** A queued message was dated by when the script ran.

**Fix.** After a pause of a hidden tab, only the answer to a new probe ends the silence.

**Test.** `has no live rows after a pause, ...` in `staleness.test.ts`.

**Cost.** A tab with throttled timers may be `stale` for one round trip when it is shown.
