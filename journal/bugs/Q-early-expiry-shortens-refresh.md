# One early expiry shortened the refresh interval for good

**Found by** an independent model that tested the TypeScript client, as a lead.

**Symptom.** After a token had expired 20 s after its arrival, the client replaced tokens of one hour every 10 s.

**Cause.** To allow for a local clock that is behind, the client took that token's remaining time as the limit of all later ones.
It also attributed an expiry to a new token that the gateway had not yet received.

**Fix.** An early expiry now only shows the gateway's time, which the client keeps relative to the monotonic clock, so a correction
of the local clock does no harm. An expiry during an unanswered `refresh` is disregarded.

**Tests.** "the early expiry of a token that arrived old does not shorten the use of later ones", and "the expiry of the previous
token is not attributed to one whose refresh is unanswered".

**Cost.** Where the monotonic clock stops during sleep, a client whose clock is behind reconnects once more after each sleep.
