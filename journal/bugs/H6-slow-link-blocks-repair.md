# H6: a log server never catches up over a slow link

**Found by** an independent model that tested the log.

**Symptom.** At 100 Mbit/s, a restarted server received 1,675 MB for 400 MB of rows, and stayed unready.

**Cause.** A server replaced a link after eight unanswered pings. No pong can pass a large message, so the link was closed within
each one. Every other silence timeout had the same mistake.

**Fix.** Answers to fetches are [bounded by bytes](H7-oversized-fetch-answer.md). The runtime records when a link last received a
part of a message (`Environment::get_partial_receive_time`), and every silence timeout counts that:

- The requester keeps a link on which a response is arriving: log servers, readers and gateways.
- A log server answers unrequested on a link on which a request is arriving, since its sender's probes wait behind that request. A
  peer gets `Pong`. The active writer gets `LeaderChanged`, and keeps its lease.

**Why it is safe.** No message is new. A `Pong` is matched to no ping, and states the server's progress at the time at which it is sent.
`LeaderChanged` was already sent unrequested, and answers no probe, so it witnesses no leadership. The lease affects only liveness;
epochs fence writers. A cut link carries no bytes, and is detected as fast as before.

**Tests.** `slow_links` in the log's simulation, `slow_links::commit_a_record_whose_transfer_takes_longer_than_the_silence_timeout` in
`crates/primary`, and `report_the_time_of_a_read_within_a_message` in `crates/runtime`.

**Cost.** One clock read for each socket read that ends within a message.
