# H29: a resume exceeded the message limit

**Found by** an independent model that tested the clients.

**Symptom.** 70 subscriptions with 100 UUIDs each lost their rows with `message_too_large` on every reconnect.

**Cause.** The client put all due subscriptions into one message, and did not know the gateway's limit.

**Fix.** The gateway states its limits in `description`, since constants in the client would be wrong for any other
`--max-message-bytes`. `RequestQueue` splits requests. The parts of a resume are answered at different versions, so `ResumeBuffer`
withholds the answers until the last, and all results return at one version. A single query above the limit fails alone.

**Test.** The first four tests of `limits.test.ts`.

**Cost.** A split resume shows no result until all parts are answered, as an unsplit one does.
