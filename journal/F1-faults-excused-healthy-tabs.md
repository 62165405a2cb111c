# F1: any fault suspended the 2 s limit of all tabs

**Found by** a review of the checks against the promises.

**Symptom.** The history check passed however long a tab on healthy nodes waited during a fault elsewhere, and also if it was disconnected.

**Cause.** A fault was only an interval, and one list of intervals extended every deadline.

**Fix.** A fault names its nodes, and [`check --strict`](../docs/history-check.md#the-strict-check) derives the intervals per gateway. The checker
does not know the placement, so it excuses all tabs while two engine machines or two log machines are unhealthy. The old check is unchanged.

**A wrong first version** still judged `sync` by all faults, which its test showed. It also excused the benchmark's tabs, which hid a delivery of 2.4 s.

**Tests.** `hold_a_tab_with_healthy_nodes_to_the_delivery_limit_during_a_fault` and the tests after it in `altered_histories.rs`. Each first
asserts that the old check accepts the altered history. [The runs](fault-schedules-on-one-machine.md) are on their own page.

**Limits.** Acknowledgements and one-shot queries are still excused by any fault. The benchmark's report does not distinguish gateways, so a
fault of one excuses all its tabs.

**Cost.** None in the service.

**Expected failure** for what remains: `require_an_answer_to_a_one_shot_query_during_the_fault_of_one_log_server`.
