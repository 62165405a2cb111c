# T3: a drain omitted an event stream without a first result

**Found by** an independent model that tested the core.

**Symptom.** The gateway waited for its drain timeout, and then cut the response off.

**Cause.** Such a stream is still a one-shot query, which a drain lets finish.

**Fix.** The drain includes every streaming request.

**Test.** `drain_an_event_stream_that_awaits_its_first_result`.
