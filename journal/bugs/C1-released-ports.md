# C1: a port was released before its node bound it

**Found by** CI, and reproduced by an independent model that repeated the tests with few ephemeral ports.

**Symptom.** `refuse_a_wrong_token_and_an_oversized_request` failed with "the primary did not become ready", about once in 1,000 runs.
`livejoin up --port 0` failed once with `Address already in use`.

**Cause.** The primary's test harness bound port 0, closed the listener, and passed the number to a node. Another socket could get the port
in between. The harness also discarded the node's error, which hid the cause. `ReservedPort`, which `up` uses, held the TCP port but only
probed the UDP port of the same number.

**Fix.** The harness holds `ReservedPort`s, and a node's error fails the test at once with its message. `ReservedPort` also holds a UDP
socket. It shares the port with the node through `SO_REUSEPORT`, and is connected to itself, so Linux gives every datagram to the node.
`SO_REUSEADDR` would also work, but would let another user's process bind the gossip port. A reservation on 127.0.0.2 needs no option, but
does not exclude a socket that binds 127.0.0.1:0.

**Test.** `hold_the_udp_port_and_deliver_every_datagram_to_the_node` in `crates/runtime`.

**Cost.** None.

**One later failure.** On a machine that also ran other clusters, a log server of a test could not listen on its reserved TCP port. A
reservation excludes automatic binds, but not an explicit one, and some of the other clusters' scripts choose a port, release it and bind it
later. That is the likely cause, and it is unconfirmed. Runs in separate network namespaces have not shown it.
