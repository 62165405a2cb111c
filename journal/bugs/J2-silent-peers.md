# J2: a node never closed the link of a silent peer

**Found by** an independent model that reviewed the code.

**Symptom.** An engine kept serving the views of a gateway that had vanished, and queued up to 256 MiB for it, until TCP gave up after about 15 minutes. For a paused gateway it never did.

**Cause.** Only the side that opens a link watches it. The other side had a TCP keepalive, which Linux sends only while no data is unacknowledged.

**Fix.** Every link has a `TCP_USER_TIMEOUT` of 20 s, which also covers a closed receive window. The kernel of a paused process keeps acknowledging heartbeats, so an engine also pings a gateway after 10 s
of silence, and closes the link 10 s later. Gateways of protocol 12 answer that ping. The other accepting roles hold only a paced queue for a peer, and rely on the transport.

**Test.** `close_the_link_of_a_paused_gateway_and_keep_that_of_an_idle_one` in `crates/simulation`; `time_out_unacknowledged_data_on_both_ends` in `crates/runtime`.

**Cost.** An idle link has a TCP keepalive every 5 s instead of every 30 s. A gateway that is paused for over 20 s resumes its views.
