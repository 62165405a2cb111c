# N543: pacing hid the slow link of one engine

**Found by** an independent model that tested the promises.

**Symptom.** With one of two engines behind 1 Mbit/s, a delta or first result of 4 MB took 35 s. `93fa5af` moved the view, and took 1.4 s.

**Cause.** The [send window](N363-backlog-of-results.md) keeps a link's frontier current, so the gateway saw no lag.

**Fix.** If the chunks of an event have arrived for 1 s, and the rest needs 2 s at that rate, the view moves to a healthy replica. It does not move to a link
that was that slow in the last minute, since the gateway's own network is then the likely bottleneck.

**Rejected.** Marking the engine as lagging: one large result would move all its views.

**Test.** `move_a_view_once_if_its_large_event_would_take_long`.

**Cost and limit.** If the gateway's network is slow, one transfer per minute starts again after 1 s. Results that wait for the send window, and events that
need under 3 s each, do not move their views.
