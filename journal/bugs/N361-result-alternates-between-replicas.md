# N361: a large result alternates between the replicas

**Found by** an independent model that checked recorded histories.

**Symptom.** While commits continued, a result of 12 MB never crossed a link of 15 Mbit/s. Views moved 310 times in 45 s.

**Cause.** The engine paced chunks by its own queue, and the kernel buffered seconds more. The link's frontier waited behind them, so the
gateway took the engine for lagging or stalled, and started the transfer again on the other replica, where the same happened.

**Fix.** The [send window](N363-backlog-of-results.md) keeps the frontier current. If a link still lags, it is not stalled while a batch
is arriving, and a view that has left such a link does not move again while its answer is arriving or unsent. The result takes 7 s.

**Failed attempt.** At first a view stayed only until its own answer. It then moved back while its connection waited for other views.

**Tests.** `slow_links::complete_a_first_result_that_makes_each_of_its_links_lag` and `move_an_answered_view_from_the_only_slow_link`
in `crates/gateway`.

**Cost.** Views leave a slow link gradually instead of at once. A transfer can still start twice.
