# Measuring age by round trips

## The problem

[The first design](freshness.md) sent the writer's clock one way, and each hop estimated its offset. One-way messages cannot tell an offset from a constant delay.
So each rule that forgave a step of a clock also hid a delay ([N851](bugs/N851-delay-adopted-as-an-offset.md), [N991](bugs/N991-silence-hides-a-delay.md), [E2](bugs/E2-constant-delay.md)),
and each rule that kept a delay reported current rows as old ([N801](bugs/N801-consecutive-failovers-accumulate-lag.md), [N802](bugs/N802-step-of-the-writer-clock.md), [N990](bugs/N990-suspended-writer-and-log.md)).

## The options

The figures are computed from the intervals, for 128 gateways and 128 engines. Only the last option was built.

| Option | Lag without any delay | Probes per second from all gateways | Verdict |
| --- | ---: | ---: | --- |
| Round trips that only calibrate the offsets | | | Still an estimate between calibrations |
| A round trip per hop, answered at once with an age | | | A relay whose clock stops understates the age |
| One round trip to the writer, on every link, only in the heartbeats | 1.3 s | 65,536 | Too near the 1.5 s at which subscriptions are suspended |
| The same, on one link per probe, and answered without waiting for a heartbeat | 0.4 s, or 0.5 s with PostgreSQL | 1,280 | Chosen |

A probe's number is its send time, so a gateway stores none. An engine coalesces all that it receives into at most ten per second, for the voters and its feed's server. A log server coalesces
those into its answer to the writer's heartbeat. The writer answers once both its observation of the upstream and a heartbeat that a quorum has answered follow the probe's arrival.
A log server's answers are batches, which replace heartbeats and pass its pacer.

A relay reads no clock. It notes which of its own probes it had last sent when another arrived, and answers that one only from a later one. Probes are pipelined, since one at a time would double
the measured lag of a source that is behind.

The cause of staleness still travels one way, as `WriterStatus`. It never makes a version current.

## What it costs

- The round trip counts as lag ([N920](bugs/N920-round-trip-of-the-primary-counts-as-lag.md)).
- A starting gateway knows no age, so it is ready only after its first round trip. The first version also waited after a restore had replaced the log. Five tests of restores then got status 503 from
  a running gateway, so now only a start waits.
- A writer that reaches only the leader still relies on that leader's step-down timeout to confirm its epoch ([N800](bugs/N800-deposed-primary-attests-old-rows.md)).

## The check

The simulation compares every result without `stale`, and the rows at every `current`, with the commit times of its own model of the log.
Its first version counted a commit from when a log server had applied it, and failed on one seed: a one-way partition kept that from the simulated primary for 0.2 s. No client had an
acknowledgement meanwhile, so the check now counts from that.

## An independent test

Another model compared tabs and one-shot answers with the times of acknowledged commits, on processes behind delaying proxies, with both writers.

- **Held:** delays of 3 to 4 s in either direction at the log servers or engines, and from PostgreSQL; pauses of each role, of all nodes and of the walsender; kills; and takeovers during a delay.
  A member that was revoked during a pause of 34 s got no rows.
- **No false `stale`:** with 12 engines and 8 gateways on four cores, with 50 ms each way on every link, or with one slow, paused or killed engine or log server.
- **Broke:** no round trip, but what follows it: [N1100](bugs/N1100-failover-restarts-the-lag.md), [N1101](bugs/N1101-unsent-change-is-no-lag.md) and [N1102](bugs/N1102-answer-ages-in-the-client.md).
