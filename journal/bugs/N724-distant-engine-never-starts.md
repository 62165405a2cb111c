# N724: an engine or primary never started at a round trip above 200 ms

**Found by** an independent model that tested the fix of [N653](N653-distant-gateway-never-starts.md).

**Symptom.** An engine or primary that restarted 220 ms from the log servers was not ready after 40 s, and logged nothing.

**Cause.** As in [N542](N542-no-link-over-a-long-round-trip.md), a link's first message takes five round trips. The reader closed a link after 1 s of silence, and the writer after 2 s.

**Fix.** Both wait 5 s for the first message of a link that TCP has connected. Link threads, which the primary uses, now report that state too.
A paused server also accepts connections, so the reader's choice of a server still waits only 1 s for it.

**Tests.** `wait_five_round_trips_only_for_the_first_message_of_an_accepted_link` in `crates/reader`,
`wait_five_round_trips_only_for_the_first_response_of_an_accepted_link` in `crates/writer`, and `report_a_link_as_accepted_before_its_handshake_ends` in `crates/runtime`.
On real processes, an engine was ready after 5.0 s at 400 ms and 9.8 s at 800 ms, and a primary after 4.9 s at 400 ms.

**Cost and limits.** A link that is cut off during its handshake is replaced after 5 s. The round trip must be below 1 s. A TCP proxy near the node hides it.
