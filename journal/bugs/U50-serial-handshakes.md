# U50, U56: a tab tried gateways one at a time

**Found by** the run at full size in which a zone was cut off.

**Symptom.** That zone's tabs were current again after 11.7 s, and new tabs waited up to 33 s, against a limit of 10 s.

**Cause.** The client waited 5.5 s for a heartbeat, 2 s for a probe, and then 4 s for each handshake with a dead gateway. With a third of the gateways dead, some of thousands of new tabs meet seven in a row.

**Fix.** An overdue heartbeat, or a handshake that is 1 s old, starts a handshake with the next gateway. The first to answer is kept, and only it gets `hello`. The generator's tabs do the same. The history's recorder
and the Python client stay serial.

| Limit on the rule | Why |
| --- | --- |
| One handshake per URL | Browsers queue a second one, whose timeout would run meanwhile |
| None beside another after six failures | In a storm of reconnects, slow handshakes mean overload, and four at once would prolong it. Ten dead gateways in a row have a probability below 1 in 50,000 |
| None during an announced message, or while timeouts are doubled | The link is slow, and the next gateway would be too |
| The alternation of host names stays | It spares a second for each further gateway of a lost machine |

**Tests.** In `gateway-order.test.ts`: "a new tab passes nine frozen gateways within 10 s", "a tab resumes on another gateway as soon as a heartbeat is overdue", and N200's expected failure, which now passes. `handshakes.rs` has the generator's.

**Cost.** A gateway that is silent for 5.5 to 7.5 s now loses the tabs whose heartbeat is due, which resume elsewhere. A handshake of over 1 s costs further sockets: up to four at once.
