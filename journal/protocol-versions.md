# Running two releases together

**Problem.** The handshake required equal versions, so every upgrade stopped all nodes. Each node also compiles the queries itself, and a fingerprint
hashed the optimizer's column list, `Debug` text and the parser's `Display`. A gateway and an engine of two builds could disagree on which queries exist.

**When the cluster version rises.**

| Option | Outcome |
| --- | --- |
| By itself, once all members support it | The rollback ends with the restart of the last node, before anybody has watched the new release. A node that is down is no member |
| The same, after a delay | Another timeout, which ends the rollback at a moment that nobody chose |
| **By a command that asks all members and all log servers** | Chosen. If it is forgotten, the release after next is refused at the handshake, with the command's name |

**Where it is stored.** A new record type would have changed the log's files, the Raft snapshot and the backup format. The application already survives
forks, compaction and restores, and its first byte was a format version. That byte is now the cluster version. Log servers read it without decoding
the rest, and a change of plans is an ordinary deploy, at one position for all engines.

**Messages.** postcard cannot skip fields. A tagged encoding would add bytes and branches to every message, and a variant per change copies a large
struct to add one field. A field attribute that depends on the link's version adds no byte. Nodes send before the handshake has ended, so a link encodes
at its newest version, and encodes its queue again if the peer is older.

**Gossip.** One version per datagram does not work: foca keeps encoded updates, and copies them into later datagrams. Each value has its own version
byte instead. A node announces itself again when the version rises, since its peers' copies lack the new fields.

**Plans.**

| Option | Outcome |
| --- | --- |
| Store the fingerprints in the deploy | Two builds would agree on a query's number even where they disagree on its parameters |
| Derive row keys and the order of ties from the query alone | A page breaks ties in the order of its index, and a join omits the id of a side with at most one row. Both depend on the join order, and a canonical order would have to read all tied rows |
| **Derive the fingerprint from the binder, and pin the planner by the cluster version** | Chosen. A planner change that alters keys costs one condition for one release, and one reset of those queries |

So [N562](bugs/N562-plan-depends-on-not-null.md) remains: a migration can still change a plan, and with it the row keys.

The fingerprint is BLAKE3 instead of XXH3, and still has 64 bits. Matching a given query takes 2^64 attempts, but a pair of colliding queries only 2^32.
It must be widened before clients can choose both.

**Checks.** Sample bytes of each message would miss the variants that nobody wrote a sample for, so the golden files list layouts that serde-reflection traces. A second
build in CI would compile the workspace twice, so the mixed cluster there differs only in its ranges. The same test ran with a real second build, which added fields to `Fetch`,
to the log servers' `Hello` and to gossip, added a log command, and stopped confining single scans. It passed 3 of 3 runs without a reset. Without their version conditions, the
changed fields and the plan failed the golden tests.
