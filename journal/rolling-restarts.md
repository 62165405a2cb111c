# A restart is not a removal

## Problem

A terminated engine left the placement at once. Third engines loaded its partitions and built its standbys, its drain waited for that, and after its return all of it moved back
([U49](bugs/U49-rolling-restart-moves-partitions.md)). The least work is one promotion per served view, and building the engine's views once in its new process.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do nodes know that an exit is a restart? | They assume it. A removal is a restart that times out, after 30 s | A second signal or a command: systemd and Kubernetes send SIGTERM for both, and gossip cannot carry a new state before `finalize-upgrade` |
| Who ends the drain? | Gateways close a standby on a draining engine once the view's promotion is answered, and the engine exits without views | An engine that ignores its standbys: it would exit before the answers, and an engine of `540a432` would still wait |
| Scaling down by several engines | A draining engine is removed at once if its exit would leave a partition without a replica, and serves until a third engine has loaded it | Waiting for the first engine's timeout, which exceeds the 20 s of a drain without progress |
| When has an engine its standbys? | When the number of its views has stopped growing for 3 s | A message from each gateway: the engine does not know them all, and those of `540a432` would send none. An early answer costs little, since the next drain waits for missing standbys |
| A drain without a successor | It ends at once | It lasted at least 20 s, and moved nothing |

A drain lasts at least 0.5 s, since a node that missed its announcement would wait only 5 s for the engine. It lasts at most 160 s, below the 180 s of the files in `deploy`.
