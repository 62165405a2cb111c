# N122: a resume across a routing's completion is reset (open)

**Found** by an independent model that tested the fix of [N44](N44-routing-switch-resets.md). A tab was offline for 4 s while its result changed
and a joined table passed 50,000 rows. It got the right rows, but as a `query_changed` reset. In one random run, four connected subscriptions
got that reset just after a node was killed, which was not isolated.

**Cause.** The engine computes the past result through the routing, which was incomplete at the token's version.

**Fix.** None was tried. No test shows the reset.
