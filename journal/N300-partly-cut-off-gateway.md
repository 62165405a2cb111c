# N300: a gateway kept its clients although another one was current

**Found by** an independent model that tested the newest fixes.

**Symptom.** A gateway lost its path to the machine with the engine and the other gateway, but not to the log. It stayed ready,
and its tab stayed `stale`.

**Cause.** The second fix of [N46](N46-cut-off-gateway-disconnects.md) took a majority of log servers as proof that no unreachable
gateway is current. That holds only for a partition with two sides.

**Fix.** Gossip also probes through other nodes. So a gateway that does not answer, but is still a member 6 s into the outage,
ends that exemption.

**Test.** None in the project, since the trigger needs a packet filter. The script of the tester, which uses a network namespace,
fails without the fix and passes with it.

**Cost.** The gateway closes its connections after about 9 s instead of 2.5 s.
