# L11: a replaced voter returned and split the log

**Found by** a review of the fault model, which excluded it, and shown by an independent model.

**Symptom.** A voter's machine returned while its replacement was being added, and a partition followed. Each of the two processes
formed a quorum with one other voter, and both sides acknowledged the same version.

**Cause.** A voter counted whichever process had last said `Hello` with an index.

**Fix.** The processes of one index are totally ordered, by a generation and a random incarnation. During recovery, a voter takes a
generation above all that the voters know, and uses only reports that follow its durable registration at both peers. A voter exchanges
Raft messages only with the greatest process that it knows. So once the greater process has its reports, both peers ignore the
lesser for good, and those reports cover all that the lesser has acknowledged. That is a restart with an old disk, which the restart
rule already handles. One peer's lost disk loses no registration, because its own recovery merges the other's.

Order alone would let the returned machine win by restarting. For availability, a voter also refuses a link while another process
answers at that index's configured address. Safety does not depend on this.

**Rejected.**

| Option | Why not |
| --- | --- |
| Fence the replaced directory for good | A volume that was unmounted for one start must be able to return |
| Remember superseded incarnations, without an order | Two peers can see two starts in opposite orders |
| Keep the order in memory | The procedure restarts both other voters |
| The address alone | Two machines can have one address on the two sides of a partition |

**Tests.** `replaced_voters` in the log's simulation, with a random schedule of two processes for one index.

**Cost.** A voter's start takes two more fsyncs and about two more ticks of 50 ms, and waits while a peer's disk is stalled. The
journal and the checkpoint store the registry.
