# Standby views

**Problem.** A view existed on one engine, so a failover rebuilt it from disk just as capacity was lost: 8 s when one of three engines froze
([C5](C5-takeover-delays-healthy-engines.md), [K3](K3-failure-beside-a-healthy-replica.md)). That cost also forced a slow detection, of 1 s.

## Options

| Option | Outcome |
| --- | --- |
| A second opening whose events are dropped, and a fetch per view at the failover | An earlier prototype: 2.5 s, for 44% more engine CPU time and 73% more engine memory |
| One version and one checksum for a whole partition | Not built. Lanes, withheld views and skips give the views of a partition different frontiers, and one mismatch would refetch all |
| A silent standby; one message per link, with a version and a checksum per view; replay from the ring buffer | Chosen. Cursors stay attached, and the engine reads no row |
| Both replicas send deltas | **Not built, so not compared.** It needs no detection, but doubles the gateways' input and sends every delta across zones |

A promotion is cheap, so a false detection is harmless. Silence of 350 ms or a lag of 550 ms now suffices; both follow from the heartbeat intervals and need no further message.
The same rule replaced the warm-ups of planned moves, with their two timeouts and the wait for clients to pass a load's version.

**Wrong guesses.** A lagging engine may never reach the first version of a standby that was opened during its lag, so the promotion waited forever; the cursors now
fetch from that standby's engine. Reviewing a view only at the tick after its standby opened delayed planned moves by 100 ms.
Counting standbys as views doubled the operator's figures and a hot partition's load.

## Measurements

One run of a development build on four cores of a shared machine: `livejoin bench --scale 0.02 --history-scale 0.05 --engines 3 --duration 16 --fault 5s:pause:engine:6s`.
The slowest delivery took 443 ms through the frozen engine and 30 ms through the others, with no wrong result or reset.

## Tests

`deliver_in_time_after_the_loss_of_an_engine_with_rows_on_disk` is C5's expected failure, and still fails: with 450 ms per disk job, one delivery of seed 5 takes 6.8 s although its promotions succeed.
 `standbys.rs` of the gateway's tests covers each fault, a drain and a rewind.
The random seeds must reach promotions and refused promotions. Five older tests changed: two ignore the fetches of standbys, one keeps the standby from opening,
one counts moves instead of resumes, and one expects each delta to be computed twice.

## Next steps

- Build the variant in which both replicas send, and compare. Measure at the peak, on an idle machine.
- A standby still encodes each delta for the ring buffer. Keeping the unencoded delta, or only the rows of idle views, is untried.
- The serving replica is the placement's first choice. Preferring the gateway's zone needs that zone in `Router::choose_route`.
- Plant bugs in promotions, and count those that coincide with rewinds, deploys, skips and revocations.
- The gauge counts a standby whose own lane lags, if its engine does not.
- Find why C5's test still fails. A ring buffer of 1 MiB changed nothing. In one of its seeds no view had a standby after 10 s on the slow disk, which is unexplained too.
- A promotion whose lane lags is checked in every poll of the engine.
