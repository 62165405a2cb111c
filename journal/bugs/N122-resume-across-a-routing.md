# N122: a resume across a routing's completion is reset

**Found** by an independent model that tested the fix of [N44](N44-routing-switch-resets.md). A tab was offline for 4 s while its result changed
and a joined table passed 50,000 rows. It got the right rows, but as a `query_changed` reset.

**Cause.** The engine computed the past result through the routing, which was incomplete at the token's version.

In one random run, four connected subscriptions of a routed query got that reset just after a node was killed, a second after a rewind and a
deploy. With the simulated primary, the engine gives that reason to an unchanged query only on this path. That run was not repeated.

**Fix.** If that result lacks the handle's checksum, the engine computes it again without the routings that were completed later, from rows
that the log sends. The checksum still decides, so no difference is applied to other rows.

**Test.** The simulation's clients no longer accept `query_changed` for the switch to a routing: `seeds` in `crates/simulation`.

**Cost.** Such a resume reads whole tables, and the engine compiles the queries once more. Beyond [128 MiB of rows](../../docs/internals/engine-restarts.md) it
gets an `expired` reset, as any resume does.
