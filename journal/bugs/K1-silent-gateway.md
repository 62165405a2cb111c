# K1: a silent gateway's tabs stayed live for 50 s

**Found by** the check of the guarantees, in [its ninth failure](../promise-check.md).

**Symptom.** Tabs showed old rows as `live` for up to 50 s, and a dead gateway in the client's list cost up to 100 s.

**Cause.** The client probed only after 30 s of silence, and waited 20 s for each answer or handshake.

**Fix.** Since `953ba5e`, a visible tab asks for heartbeats, and leaves a silent gateway within 9 s. [Freshness](../freshness.md)
has the design. A tab that is shown after a longer silence than its heartbeat interval marks its rows `stale` before it paints,
until the gateway answers a probe. Before, they were `live` for 2 s more.

**A [limit](../../docs/limits.md#staleness).** While the tab stays hidden, a script sees `live` for up to 50 s. The heartbeats of a visible tab would cost a gateway
six times as many messages for each hidden tab, and would not close the gap: a browser may run a hidden tab's timers only once per minute.

**Test.** "is left for another within 9 s, and one that sends heartbeats is not probed", and "has no live rows in a tab that is
shown again, until it answers". The bound is tested by "has no live rows after 51 s in a tab that stays hidden".

**Cost.** One heartbeat per 5 s and quiet visible tab. A quiet tab is usually `stale` for one round trip when it is shown.
