# N473: a second tab puts a live view behind another tenant's large result

**Found by** an independent model that tested the links.

**Symptom.** A second tab opened a live view of 200 kB just before another tenant opened 12 MB. At 30 Mbit/s, the first tab got no update for 4.1 s.

**Cause.** Since [N363](N363-backlog-of-results.md), a result above twice the send window is withheld, and with it its view. The view's next
deltas went to the end of the link's queue, behind the large result.

**Fix.** A small event of a withheld view directly follows that view's previous event.

**Still open.** A gateway reassembles one body per link at a time. So a view whose own event needs chunks waits for the large events that
were queued *before* it. Serving the views in turns needs a buffer per view in the gateway, and was not tried.

**Tests.** `release_a_view_with_small_deltas_before_a_later_large_event` and the expected failure
`release_a_view_before_an_earlier_and_much_larger_event` in `crates/engine`.

**Cost.** A large event also waits for the later small events of the views ahead of it.
