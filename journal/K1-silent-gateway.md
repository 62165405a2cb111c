# K1: a silent gateway's tabs stayed live for 50 s

**Found by** the check of the guarantees, in [its ninth failure](promise-check.md).

**Symptom.** Tabs showed old rows as `live` for up to 50 s, and a dead gateway in the client's list cost up to 100 s.

**Cause.** The client probed only after 30 s of silence, and waited 20 s for each answer or handshake.

**Fix.** Since `953ba5e`, a visible tab asks for heartbeats, and leaves a silent gateway within 9 s. [Freshness](freshness.md)
has the design.

**Test.** "is left for another within 9 s, and one that sends heartbeats is not probed".

**Cost.** One heartbeat per 5 s and quiet visible tab.
