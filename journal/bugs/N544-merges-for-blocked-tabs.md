# N544: tabs that did not read stalled their gateway

**Found by** an independent model that tested the promises.

**Symptom.** 60 blocked tabs each had a pending `subscribe` of one view of 4 MB. At every 1 MiB of its deltas, all tabs of the gateway waited 4.5 to 6.5 s.

**Cause.** A pending subscription kept its answer while the socket was blocked. When the view's buffer was full, the gateway merged the deltas into each
answer separately, without yielding.

**Fix.** A blocked connection drops its pending answers, once the block lasts 500 ms and twice as long as its longest earlier one. A slow reader therefore
still gets them. The remaining whole results of a view share one merge.

**Tests.** `merge_no_first_result_of_a_client_that_does_not_read` and `merge_the_unsent_first_results_of_one_view_together`.

**Cost and limit.** A first result that waits behind a long block is fetched again. Different views and different resumes are still merged one by one.
