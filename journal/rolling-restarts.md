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

## Measurements

Single runs on four cores of a busy machine, with `--history-scale 0`. No result was wrong. The limit is one promotion per view, and 100 to 200 µs per view that the new process opens.

| Run | Build | Slowest delivery | Engine cores | One engine's drain; until it is ready |
| --- | --- | ---: | ---: | --- |
| `--scale 0.08 --engines 4`, each engine replaced with an empty disk | Before | 401 ms | 1.42 | 13 s for both, on average. It is then ready without its standbys |
| | After, two runs | 276, 224 ms | 1.04, 1.13 | Under 1 s; 14 to 17 s |
| `upgrade` at scale 0.04 from `540a432`, engines before gateways | After | 414 ms; one tab was disconnected | | |
| `--scale 0.01 --engines 4`: SIGTERM to two; three; all engines at once | After | 171; 68; 1,589 ms | | 3; 3.5; 0.3 s |

Of those 14 s, 3 load the rows, 8 open the standbys, and 3 are the wait for their growth to end. A gateway of `540a432` still removes a draining engine, so the guide now upgrades gateways first.
The run at full size was not repeated.
