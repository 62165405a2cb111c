# H5: a large result never crosses a slow link

**Found by** an independent model that checked recorded histories.

**Symptom.** A gateway with a link of 20 Mbit/s never received a result of 12 MB, and the link stayed saturated.

**Cause.** The result was one message, and the gateway closed a link after 4 s without a whole one.

**Fix.** `953ba5e` sends large results in chunks, and large batches in parts. The timeout still counted whole messages, so it now counts
received bytes too, as [H6](H6-slow-link-blocks-repair.md) describes. The same holds for the 1 s after which it moves views to the
other replica: at 2 Mbit/s they alternated between the two, and each move started the transfer again.

**Later.** While commits continued, a large result was still repeated: [N361](N361-result-alternates-between-replicas.md).

**Tests.** `recovery::keep_a_link_for_as_long_as_a_message_is_arriving` and `keep_a_view_on_an_engine_whose_message_is_arriving`
in `crates/gateway`;
`send_a_small_delta_before_the_chunks_of_an_earlier_large_one` and `send_a_large_batch_in_numbered_parts` in `crates/engine`.

**Cost.** None.
