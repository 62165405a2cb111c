# T3701: the source never returned to the followed host behind a refused one

**Found by** an independent model that tested the fix of [T3101](T3101-siblings-share-a-timeline-id.md).

**Symptom.** The URL listed two writable servers with one timeline id, and the source followed the second. Once the first had started, results stayed `stale` although the followed host was healthy.
With the followed host first and a slot on the other one, the source reloaded needlessly after its return.

**Cause.** Each connection took the first host that accepted it, and `check_reload_host` only failed the session. The request for a reload that the refused server had caused also survived the change of the server.

**Fix.** A refused host is used only if no other one accepts a session, and its request for a reload ends with the next server. The host is still tried in its order, and regains its rank when an attempt fails.
Always preferring the followed host was rejected: a probe would then miss a later failover to an earlier host of the URL while the former primary keeps running.

**Test.** `return_to_the_followed_host_although_a_refused_one_precedes_it`.

**Cost.** While the refused host runs, each new connection also opens a session there. Its start, or a restart of the source, costs one or two failed sessions, during which results are `stale`.
A standby source does not know of the refusal. If the refused host has no slot, it reports that it could not take over, until that host stops.
