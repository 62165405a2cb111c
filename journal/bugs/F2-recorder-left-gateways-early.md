# F2: the recorder left a dead gateway sooner than the real client

**Found by** a review of the checks against the promises.

**Symptom.** The check passed while browsers needed up to 50 s to leave a silent gateway ([K1](K1-silent-gateway.md)).

**Cause.** The recorder's tabs gave up after 4 s of silence and 1 s of handshake, retried after 0.1 s, and were told which gateways had
died. The checker also ignored the time between a lost connection and the next one.

**Fix.** `record --client-timeouts` follows the TypeScript client's rules, and `check --strict` limits the time to a resume. Its first run found
[N200](N200-gateways-of-a-lost-machine.md).

**A wrong first version** took a destroyed gateway for healthy after 10 s, and reported the failed handshakes with it.
`kind=destroyed-gateway` now excuses those, and nothing else. It also counted the time that a tab stayed offline by choice, if it left before its resume was answered.

**Tests.** `detect_a_late_resume_after_a_lost_connection`. `use_the_constants_of_the_typescript_client` reads the client's source, so a changed
timeout fails it. A changed rule does not.

**Cost.** Histories of that mode have the further event `connect_failed`.
