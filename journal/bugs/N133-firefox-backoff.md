# N133: Firefox reconnected a minute after a long outage

**Found by** an independent model that tested the clients.

**Symptom.** After 200 s without a gateway, a visible Firefox tab was `live` 59 to 72 s after the recovery. Chromium took 11 s.

**Cause.** Firefox adds its own backoff to failed WebSocket handshakes, and each of the client's attempts raised it.

**Fix.** After six failures, the client in Firefox asks over HTTP, and opens a socket once that is answered. It still opens one
every 2 minutes, since a policy may block only HTTP. Other browsers do not need that risk.

**Test.** "Firefox, which delays handshakes after failures, waits for the end of an outage over HTTP".

**Cost.** Where only HTTP is blocked, Firefox needs up to 2 minutes after a long outage, instead of one.
