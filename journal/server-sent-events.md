# Server-sent events

**Problem.** An event has the whole result, and a gateway holds no rows.

**Decision.** A stream starts as a one-shot query, whose subscription stays active. When its handle changes, the gateway opens a second subscription and closes the first, and the new
first result is the next event. Guards, deploys, rewinds, slow readers and the accounting of unsent bytes work as for any subscription, and an idle stream holds no rows.

**Rejected, not built.** Applying deltas to a copy of the rows in the gateway would save a fetch for each event, but holds each result for as long as its stream lasts, and is a second
implementation of the client. The fetch is no larger than the event that it produces.
