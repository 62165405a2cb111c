# N473: a second tab puts a live view behind another tenant's large result

**Found by** an independent model that tested the links.

**Symptom.** A second tab opened a live view of 200 kB just before another tenant opened 12 MB. At 30 Mbit/s, the first tab got no update for 4.1 s.

**Cause.** Since [N363](N363-backlog-of-results.md), a result above twice the send window is withheld, and with it its view. The view's next
deltas went to the end of the link's queue, behind the large result.

**Fix.** The withheld views take turns of about one chunk, and the gateway reassembles one body per view.

**First attempt.** A small event directly followed its view's previous event. The tab then waited 0.2 s, but a view whose own event needed chunks still waited for
all large events before it.

**Tests.** `release_a_view_with_small_deltas_before_a_later_large_event`, `release_a_view_before_an_earlier_and_much_larger_event` and
`release_a_view_before_the_many_small_deltas_of_an_earlier_one` in `crates/engine`.

**Cost.** Large events of equal size now all arrive when the last one did.
