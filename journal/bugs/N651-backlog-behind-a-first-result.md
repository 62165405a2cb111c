# N651: the deltas behind a very large first result discarded it

**Found by** an independent model that tested the promises, after the fix of [N549](N549-large-deltas-restart-a-first-result.md).

**Symptom.** A tab with a small live view subscribed to 35 MB of JSON, whose deltas used half of a link of 30 Mbit/s. The result was fetched again and again, and never arrived.

**Cause.** More than 16 MiB of deltas accumulated behind the answer. After its last chunk, the next large delta therefore closed the view on the link.
The tab's connection was ahead of the answer and needed those deltas, so the gateway dropped the answer and fetched from nothing.

**Fix.** The backlog that an answer leaves behind does not count toward the 16 MiB. That allowance falls as the backlog shrinks, so a view whose deltas exceed the link
is still closed after 16 MiB of growth. The limit of 256 MiB is unchanged.

**Test.** `close_a_view_after_its_answer_only_if_its_backlog_grows` in `crates/engine`. On real processes, a development build answered after 37 s.
An earlier run on overloaded cores, in which the link carried only 20 Mbit/s, had no answer after 60 s.

**Cost.** A tab without another view now receives that backlog instead of one difference, so it catches up later. Other large results on the link wait until the backlog is below 4 MiB
([N655](N655-burst-behind-an-answer.md)).

If the deltas exceeded the link, the result still restarted. They are now [merged while they wait](../large-bodies.md), which `answer_a_large_view_whose_deltas_exceed_the_link`
in `crates/simulation` tests.
