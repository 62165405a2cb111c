# L5: a delayed append committed parts that no server had

**Found by** an independent model that tested recorded histories, and suspected before for a restore of all disks.

**Symptom.** An `Append`, or the acknowledgement of a part, was delayed while the replicas of that part were replaced one at a
time. The commit got status 200, no server had its rows, and no primary started again. Three servers were affected too: a large
transaction fills the writer's window to one server, so that only the other two have its parts.

**Causes.**

1. `Append` did not say whose acknowledgements it rested on. The writer forgot those of a closed link, but not in a request
   that it had sent already, or on a link that was half-open.
2. With more than three servers, a rebuilt server was ready once it had the *committed* records. A record that was proposed
   and not yet committed could still rest on its previous disk.

**Fix.** `PartsStored` names the process, `Append` lists the processes, and the leader counts the quorum again when it proposes.
A process counts if the leader knows of no successor, and if it has run since the leader's election. A confirmation waits for the
leader's last entry with any number of servers. `crates/log/src/consensus/followers.rs` has the argument: whichever leader can
still commit has either seen the successor, or proposed the record before it confirmed the successor's start.

**Wrong guesses.** Comparing incarnations alone is not enough, since a later leader may never have heard from the successor.
The first version therefore counted only processes that had answered the leader in its term. That stopped commits when a new leader
could not reach the replicas of a shard although the writer could, which an existing scenario requires. The writer now supplies the
same proof: a heartbeat that it sent after it learned of the leadership, and that the process answered.

**Tests.** `delayed_appends` in the log's simulation, and `faults::survive_random_faults_around_replacements`.

**Cost.** Up to 22 bytes per server in an `Append`. With more than three servers, a linearizable read waits for the records in
flight, as it did with three. The link protocol changes; no file does.
