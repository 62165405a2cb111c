# Progress tracking

## Problem

A join may emit version v only when every input has passed v. At peak there are 30,000 streams, at least 70% of them
idle for minutes, and 60,000 commits/s. An idle stream has to advance without a timeout and without work of its own.

## Options

| Option | Progress cost | Verdict |
| --- | --- | --- |
| Declare a silent stream idle after a timeout | None | Wrong: a late part and an idle stream look the same. |
| A heartbeat per stream and group commit | 30,000 streams x 2 replicas x 330 records/s = 20M entries/s (computed) | Grows with idle streams. |
| A frontier per shard and engine | 64 shards x engines x 330 records/s (computed) | One slow shard stalls all 470 of its streams, idle ones included. |
| The commit record lists the changed streams | One message per engine and record | Chosen. |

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
