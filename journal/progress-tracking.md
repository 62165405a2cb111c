# Progress tracking

## Problem

A join may emit version v only when every input has passed v. At peak there are 30,000 streams, at least 70% of them
idle for minutes, and 60,000 commits/s. An idle stream has to advance without a timeout and without work of its own.

## Options

Declaring a silent stream idle after a timeout is wrong, because a late part and an idle stream look the same. The three
correct protocols are built in `experiments/progress`. It sends 333 records/s of 180 commits over loopback sockets, with no
rows and no queries, and gates a three-way join per partition. Cores are those of all servers and engines together. The
protocols alternated on an otherwise idle 32-vCPU EPYC machine, with three seeds:

```sh
cargo run --release -p livejoin-experiment-progress -- commit-records --records 500 --servers 12 --engines 200
```

| Configuration | Protocol | Messages/s | MB/s | Cores | p99 (ms) |
| --- | --- | ---: | ---: | --- | --- |
| 300 streams, 3 servers, 16 engines | Commit records | 10,700 | 0.07 | 0.44, 0.43, 0.42 | 0.57, 0.58, 0.59 |
| | Frontier per shard | 16,000 | 0.15 | 0.50, 0.54, 0.57 | 0.60, 0.68, 0.72 |
| | Heartbeat per stream | 16,000 | 0.25 | 0.56, 0.56, 0.57 | 0.67, 0.68, 0.73 |
| 30,000 streams, 3 servers, 16 engines | Commit records | 15,900 | 0.38 | 0.57, 0.54, 0.58 | 0.66, 0.63, 0.69 |
| | Frontier per shard | 16,000 | 0.30 | 0.57, 0.53, 0.60 | 0.71, 0.66, 0.76 |
| | Heartbeat per stream | 16,000 | 24.75 | 0.84, 0.86, 0.87 | 0.90, 0.88, 0.98 |
| 30,000 streams, 12 servers, 200 engines | Commit records | 133,000 | 0.88 | 6.1, 6.3, 6.7 | 1.4, 1.5, 1.6 |
| | Frontier per shard | 600,000 | 4.61 | 15.2, 16.1, 18.5 | 9.1, 9.9, 36.5 |
| | Heartbeat per stream | 600,000 | 27.50 | 15.4, 15.2, 22.0 | 7.0, 8.1, 58.6 |

Messages include those that carry only parts, which is why they rise with the number of touched streams. With one of 64
shards delayed by 300 ms, 2.4 to 2.5% of the results waited for it under commit records, and 4.7 to 4.8% under either other
protocol, which also stalls the shard's idle streams.

**Wrong guess:** heartbeats per stream were expected to be unusable at 30,000 streams. Batched per record and link, they
cost 65 times the bytes but only 1.5 times the CPU, because system calls dominate. On a small cluster a frontier per shard
is as cheap as commit records. What decides is that both alternatives need a message from every server to every engine for
every record, and commit records need one per engine. They were chosen for that, and for the isolation of a slow shard.

## Decisions inside the chosen design

**A frontier is stored as the newest complete version.** The usual form, the oldest incomplete version, needs a
successor function. Positions are not dense (a PostgreSQL source uses log offsets), and the successor of `[1, 900]`
may be `[2, 850]`.

**Parts are pushed without a cursor.** The first sketch had a chained subscription per shard. But the record already
says which parts exist and carries their checksums, so a second chain would prove nothing. A push is now only an
optimization, and whatever is missing is fetched by id from every replica. Changing a shard's source needs no handover.
One consequence: a replica that is outside the write quorum may apply a record before it has the part. It then skips
the push, so the reader fetches at once when the source has reported the record, and waits 15 ms only when it has not.

**A part's id is its content** (record index, stream, checksum), not (epoch, record, stream). A fenced writer's part can
then never stand in for a committed one, and a large transaction can have several parts per stream.

**A fork record lists no streams.** A reader knows the newest position at which each of its inputs changed, and a
snapshot reports the position of the stream's last change. That decides which inputs a fork touched, also for a reader
that slept through several forks. The same number tells an engine how far back a freshly loaded input is valid, which
spares most resumes after a restart a read from the log.

**Resumes are decided by checksum, not by which streams a rewind touched.** The engine recomputes the view at the
surviving part of the token's version, and compares checksums. A subscription is therefore reset exactly when it showed a
discarded change. Comparing only with the current result would be wrong: a discarded change can be repeated on the
new timeline, and the subscription must still be told.

**Short stalls lower the link's frontier, and only long ones become exceptions.** With more than three log servers, most
parts come from another server than their record, so nearly every record stalls some input for a moment. Reporting
each as an exception would send every gateway two messages per record. The threshold is 10 ms. This is reasoning; the
threshold has not been varied.

**One budget, enforced by compaction.** A stalled plan's pending updates are the arrangement's history, the same data
that serves resumes. Compaction is unconditional, and a plan that later needs what was freed loses its views, which
gateways fetch again with their resume points. No stream is ever paused.

## Mistakes

- The first engine reloaded an input after a deploy from inside the fetch path. A reload forgets the input's outstanding
  parts, so until its `Invalidated` event is applied, its frontier reads as the committed one, and a plan step in between
  would have run ahead of a missing part. Found by reading, before any test. Reloads now start only where the events are
  applied before the next step.
- The reader at first did not report the record before each change. Without it, an idle plan that becomes busy can only
  say when it last ran, which is below what the engine has already promised for it.

## Fault injection

`livejoin engine --fault-injection` serves an endpoint that makes the reader treat some streams' parts as lost. It exists
to show and to measure lagging inputs on real processes, and is off by default because it lets the admin token stall views.
