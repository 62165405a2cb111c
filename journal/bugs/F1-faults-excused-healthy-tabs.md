# F1: any fault suspended the 2 s limit of all tabs

**Found by** a review of the checks against the promises.

**Symptom.** The history check passed however long a tab on healthy nodes waited during a fault elsewhere, and also if it was disconnected.

**Cause.** A fault was only an interval, and one list of intervals extended every deadline.

**Fix.** A fault names its nodes, and [`check --strict`](../../docs/internals/history-check.md#the-strict-check) derives the intervals per gateway. The checker
does not know the placement, so it excuses all tabs while two engine machines or two log machines are unhealthy. The old check is unchanged.

**A wrong first version** still judged `sync` by all faults, which its test showed. It also excused the benchmark's tabs, which hid a delivery of 2.4 s.

**Tests.** `hold_a_tab_with_healthy_nodes_to_the_delivery_limit_during_a_fault` and the tests after it in `altered_histories.rs`. Each first
asserts that the old check accepts the altered history. [The runs](../fault-schedules-on-one-machine.md) are on their own page.

**Acknowledgements and one-shot queries** were at first still excused by any fault. Now only a log server's or a primary's fault excuses an
acknowledgement, and a query is held to the rule of the tabs (`require_a_timely_acknowledgement_during_the_fault_of_an_engine_or_gateway`,
`require_an_answer_to_a_one_shot_query_during_the_fault_of_one_log_server`).

**Gateways.** Neither a one-shot query's event nor the benchmark's report named a gateway, so a fault of one still excused all of them. Now the event has its URL, and the report has each
gateway's slowest delivery and disconnects per second (`require_an_answer_to_a_one_shot_query_during_the_fault_of_another_gateway`, the former expected failure, and
`hold_the_tabs_of_a_healthy_gateway_to_their_limits_during_the_fault_of_another`). A resume's deliveries belong to no gateway, since its tab may have tried any. The disconnect before it does.

**Cost.** None in the service. The history's format is 2, and the checker needs the report of a benchmark that has these fields.
