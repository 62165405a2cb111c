# N362: a gateway behind a slow link declares itself cut off

**Found by** an independent model that checked recorded histories.

**Symptom.** At 2 Mbit/s, one result of 1 MB made a gateway close all connections with 1012.

**Cause.** [H5](H5-large-result-on-slow-link.md) made two timers count received bytes. Those for isolation, for the cause of staleness and for
a change of the log still counted whole batches.

**Fix.** `Link::record_partial_receive` advances the two times that all of them read. An engine's report that it follows the log holds for as
long as its next batch is arriving.

**Test.** `slow_links::keep_the_clients_for_as_long_as_a_message_is_arriving` in `crates/gateway`.

**Cost.** A gateway keeps its clients at any rate above zero. They get `stale` if their results are old.
