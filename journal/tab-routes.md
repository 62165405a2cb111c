# Routes: one rule for a tab's gateway

**Problem.** A draining gateway closed its tabs, which were `stale` until they had resumed. A tab did not know which gateways fail together
([N200](N200-gateways-of-a-lost-machine.md)). And a team's tabs were spread over all gateways, so each gateway followed each engine.

**Design.** The gateway knows zones, placement and drains, so it decides, and sends a `route`. `directory.rs` has the rule, and `drain.rs` the pace.
A move is an ordinary resume on a second socket. The old one delivers until the new one is open, and keeps the views open until they have resumed.

These options were rejected by argument, and not built:

| Option | Why not |
| --- | --- |
| The client or the load balancer hashes a tenant key | It knows neither zones, engines nor team sizes, and a schema without a tenant claim has no key |
| Serve a new tab at once, and move it later | Every subscription is fetched twice, and every gateway keeps a link to every engine |
| Apply both sockets' updates during a move | The client needs two copies of each result, to save one resume's latency |
| Drain to the gateway that started last | After a scale-in it gets twice the load. The one with the fewest connections is right in both cases |

**Cost.** Most new tabs make two handshakes before their first result, and some of a large team make three. The generator's backoff now starts at the
TypeScript client's 1 s instead of 250 ms, so figures for gateway faults do not compare with earlier ones.

**D6.** The keepalive of 50 s equalled HAProxy's packaged timeouts. It is now 40 s. That was not run against HAProxy.

**First run.** `livejoin bench --scale 0.1 --history-scale 0 --duration 85 --fault 3s:rolling-restart` ran once, with a debug build on a machine that was also compiling.
It had no wrong result, reset or disconnect. It **misses** the target of 2 s: the slowest delivery took 4.2 s from arrival, while the generator itself lagged by up to 2.2 s.
The restart took 131 s, so the load ended first, probably before the gateways' turn. Repeat it on an idle machine, with a longer duration.

## Next steps

1. Measure affinity against `--no-affinity` in alternating runs, with a gateway's death and with the giant team. No gain is claimed yet.
2. Remember the last gateway in `localStorage`, which saves the second handshake.
3. Run and document nginx and HAProxy configurations that route by `?gateway=`.
4. Test `Drain` in the gateway's state machine tests, and let the simulation's tabs and the history check follow routes.
5. A draining PostgreSQL source does not override `is_drained`, so it exits at once. Draining writers should flush and call `step_down`.
6. The generator's writer waits 3 s for an acknowledgement, and 2 s more for the old primary's status. It should ask all primaries in parallel.
7. `status` should report replicas that share a zone. `StartHistory` forgets a dead node after `STOPPED_NODE_DURATION`.
8. `--fault upgrade` between two builds, with finalization; zone spread and `--public-host` in `deploy/`.
