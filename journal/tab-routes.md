# Routes: one rule for a tab's gateway

**Problem.** A draining gateway closed its tabs, which were `stale` until they had resumed. A tab did not know which gateways fail together
([N200](bugs/N200-gateways-of-a-lost-machine.md)). And a team's tabs were spread over all gateways, so each gateway followed each engine.

**Design.** The gateway knows zones, placement and drains, so it decides, and sends a `route`. `directory.rs` has the rule, and `drain.rs` the pace.
A move is an ordinary resume on a second socket. The old one delivers until the new one is open, and keeps the views open until they have resumed.

These options were rejected by argument, and not built:

| Option | Why not |
| --- | --- |
| The client or the load balancer hashes a tenant key | It knows neither zones, engines nor team sizes, and a schema without a tenant claim has no key |
| Serve a new tab at once, and move it later | Every subscription is fetched twice, and every gateway keeps a link to every engine |
| Apply both sockets' updates during a move | The client needs two copies of each result, to save one resume's latency |
| Drain to the gateway that started last | After a scale-in it gets twice the load. The one with the fewest connections is right in both cases |
| Parallel handshakes | They would save a new tab 5 s per frozen gateway that it tries, but double the sockets of a reconnect storm |

**Cost.** Most new tabs make two handshakes before their first result, and some of a large team make three. The generator's backoff now starts at the
TypeScript client's 1 s instead of 250 ms, so figures for gateway faults do not compare with earlier ones.

Every figure below is from a development build on a shared machine, with two to four runnable threads per core. Only CPU time and bytes compare well.

## Affinity

Three alternating pairs of `livejoin bench --scale 0.03 --history-scale 0 --zones 3 --engines 6 --gateways 12 --duration 12`, at `20fab11`:

| | With affinity | Without |
| --- | --- | --- |
| Gateway cores | 0.55, 0.52, 0.61 | 0.69, 0.74, 0.79 |
| Engine cores | 0.64, 0.58, 0.76 | 0.67, 0.75, 0.81 |
| MB/s between zones | 5.7, 5.1, 3.9 | 6.3, 7.3, 7.6 |
| First result p50; p99 (ms) | 32, 48, 20; 270, 299, 133 | 23, 22, 19; 140, 158, 112 |

So gateways save a quarter, and engines a tenth. First results are slower, since the generator's new tabs wait twice for a busy core. That needs an idle machine,
as does the saving at the peak. Standbys link each gateway to further engines, which the prototype's 41% did not include.

One run each at `--scale 0.02 --engines 3 --gateways 6`, with and without affinity:

| Case | With | Without |
| --- | --- | --- |
| `--fault 4s:kill:gateway`: disconnects; slowest delivery | 1,368; 1.3 s | 1,370; 1.5 s |
| `--hot-view-tabs 2000`, far above a home's 128: that board's p99; gateway cores | 105 ms; 0.37 | 92 ms; 0.42 |

`scripts/check-load-balancer` passed with HAProxy 2.6, without TLS. A gateway's restart disconnected no tab. A frozen gateway's tabs had resumed after 5.2 s, and
a frozen primary's commits after 1.6 s. A check of `/readyz` that also closes connections would cut a drain short, so the file checks `/healthz` and retries a 503.
The keepalive of 50 s equalled HAProxy's packaged timeouts (D6), and is now 40 s.

## A frozen zone

`livejoin bench --scale 0.06 --history-scale 0.1 --zones 3 --engines 6 --gateways 9 --fault 8s:pause:zone:25s`:

| Build | Slowest delivery | Slowest commit |
| --- | --- | --- |
| Routes, and writers that ask the other primaries after 250 ms; three runs | 24.5 to 25.0 s | 1.2 s |
| A gateway that wakes sends new tabs elsewhere for 2 s | 9.4 s | 1.2 s |

The 25 s looked like stuck views, but no gateway had a stale connection. The late deliveries all came after the zone woke: its gateways accepted the waiting
handshakes, and took their first results from the zone's engines, which were 25 s behind. A tab now also skips its backoff after a timeout, which saves up to 1 s.

A new tab has no route yet. It loses 5 s on each frozen gateway that it tries, so the slowest first result took 15 s. A load balancer avoids that.

## Restarts and upgrades

A draining writer releases its epoch once its requests are answered. The standby was active 60 to 120 ms later, instead of 400 ms.

[`next-release.patch`](../experiments/next-release.patch) is a second build. It puts a field at the start of a link message, adds a kind of log record, and
changes plans. These runs are at `--scale 0.01`, and had no wrong result, lost commit or reset:

| Run, from `5590f30` to that build | Slowest from a commit's arrival |
| --- | ---: |
| All 11 nodes, and then `finalize-upgrade`, under load throughout | 0.52 s |
| The same with `--upstream postgres` | 0.62 s |
| The same, while an engine, the log's leader, the primary and a gateway are killed | 1.1 s |
| One of two zones, and then a rollback. The load ended 30 s into its 56 s, which begin with the upgraded nodes | 0.24 s |

A rolling restart at `--scale 0.1` is **not** shown to hold 2 s. One run had 3.4 s, with 0.9 s before any node stopped. Another, on a machine with twice that
load, fell 76 s behind. In both, [engines' drains timed out](bugs/K2-drain-timeout.md). With that fixed, at `51e0693`,
`--scale 0.05 --history-scale 0 --gateways 3 --duration 105 --fault 1s:rolling-restart` had no timeout and no disconnect:

| Upstream | Restart | Slowest from a commit's arrival |
| --- | --- | ---: |
| Simulated | 138 s, so the gateways restarted after the load | 0.89 s |
| PostgreSQL | 80 s | 1.3 s |

## Independent tests

Another model ran 80 real clients through drains of one to three gateways, paused and killed targets, claim changes, tokens of 4 s, handovers and a frozen zone.
It found no wrong or lost result, no leaked socket and no stale tab in a plain drain. Its one find is the new tab's 5 s above.

## Independent test

A model that did not write this ran 80 TypeScript clients against `livejoin up --zones 3` on a shared machine, with commits, short-lived tabs, tokens of 4 s and changing claims. It stopped one, two and all
gateways, paused or killed the target of a drain, stopped one and both primaries, and froze a zone. No result was wrong, no commit was lost, and no socket leaked. A plain drain made no tab stale, and commits waited
under 0.1 s for a handover, or 0.8 s if both primaries stopped.

A new tab whose first URL is a frozen gateway waits 5 s for its first result. A few subscriptions that were opened just before a claim changed were reset with `expired` instead of `query_changed`, with right rows.
A plain WebSocket client did not reproduce that, and its cause is unknown.

## Next steps

1. Repeat the affinity pairs, the frozen zone at `--scale 0.2` and the rolling restart at `--scale 0.1` on an idle machine. The restart needs about 220 s of load.
2. Remember the last route in `localStorage`, which saves a new tab both the second handshake and the frozen gateways.
3. An engine is ready before it has any standby, so the next drain starts early and lasts longer.
4. Let the simulation's tabs and the history check follow routes.
5. A shard is on three consecutive log servers, so only the operator can keep its replicas in different zones. A shard map in the log would do that for any count.
