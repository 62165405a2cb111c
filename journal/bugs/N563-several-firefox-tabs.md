# N563: several Firefox tabs resume late after an outage (open)

**Found by** an independent model that tested the clients.

**Symptom.** With 3 to 12 tabs and an outage of 50 to 90 s, the last tab was `live` 18 to 36 s after the recovery, in 4 of 7 runs.

**Cause.** The fix of [N133](N133-firefox-backoff.md) allows six failed handshakes per tab, and Firefox counts them over all tabs.

**Fix.** None was built. The tabs would have to share the count. Asking over HTTP from the first failure on would delay every reconnect by 2 minutes
where a policy blocks only HTTP.

**Test.** The expected failure "N563: six Firefox tabs together fail few enough handshakes to resume within 15 s".
