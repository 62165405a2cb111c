# N200: a tab tried the other gateways of a lost machine

**Found by** the strict history check, in its first run of the fixed schedule at `91cb728`.

**Symptom.** After the loss of a machine with two of six gateways, five tabs resumed after 11.7 to 12.8 s, against a limit of 10 s. With
four gateways per machine, the TypeScript client can need 23.5 s.

**Cause.** It notices the silence after 8 s. Its order of gateways was random, so the next one could be on the same machine, and cost a
handshake timeout of 4 s.

**Fix.** At the first failure, the client orders its list so that host names alternate. Its first choice stays uniform over the gateways, and each
round still tries all of them.

**Tests.** "a tab leaves a lost host without trying its other gateways first" in `gateway-order.test.ts`. The fixed schedule passed with
the same rule in the recorder.

**The remainder.** Without `--public-host`, the client cannot tell that different host names share a machine, or that several machines are lost. Each dead gateway then cost
up to 5 s more. [Parallel handshakes](U50-serial-handshakes.md) reduce that to 1 s.

**Cost.** The tabs of one restarted gateway go to other hosts first, and not to the gateways beside it.
