# H30: a large result never loaded over a slow link

**Found by** an independent model that tested the clients.

**Symptom.** At 400 kbit/s, the client reconnected for ever before a result of 3 MB had arrived.

**Cause.** A browser reports no progress within a message, so the download looked like silence.

**Fix.** Since `953ba5e`, a gateway announces a large write with `next_bytes`, and the client adds 1 s per 8 kB to its timeout. Counting
received bytes is not possible with the WebSocket API.

**Test.** "is given time for a large message that it announced".

**Cost.** A gateway that dies during a large message is noticed later.
