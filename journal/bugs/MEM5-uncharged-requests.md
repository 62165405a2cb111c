# MEM5: one user's parameters aborted a gateway

**Found by** an independent model that tested the limits under stress.

**Symptom.** One user opened 32 connections with 256 subscriptions each, with a parameter of 250 kB. A gateway with a budget of 1 GiB failed to allocate memory.

**Cause.** The pool was checked only when a connection opened, and a subject was charged only for results. The same held for claims, resume tokens, unbound entries, guards' views, `sync`
versions, one-shot requests, the read buffer of a WebSocket (which kept the size of its largest message), HTTP bodies, the JSON of a message, and the send queue to an engine.

**Fix.** [The design](../gateway-memory.md) has the rules. Requests are charged to their subject, sockets without a subject share a limit, and fetches wait for room in the link's send queue.

**Test.** `stay_within_the_budget_and_serve_small_subjects_under_a_mix_of_large_requests` in `crates/livejoin`, where the previous code exceeds the budget within a quarter of the steps;
`memory.rs` of the gateway's state machine tests.

**Cost.** 16 bytes per subscription, and two atomic additions when it opens and closes. A WebSocket allocates a new read buffer after a message above 512 bytes. Below 320 MiB a gateway's pool is smaller.
