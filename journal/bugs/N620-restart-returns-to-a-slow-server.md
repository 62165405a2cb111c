# N620: an engine that reloaded returned to the slow log server that it had left

**Found by** the simulation, with a PostgreSQL source and a slow disk on one log server.

**Symptom.** An engine left the slow server, found its record expired on the others, and reloaded. It then chose the slow server again, twice, and was
2.8 s behind when the check ended.

**Cause.** A restart of the feed rebuilt the list of servers, and forgot which ones to avoid. On a new link a slow server seems healthy at first.

**Fix.** A server with the same address stays avoided.

**Tests.** `avoid_a_slow_server_after_a_restart_of_the_feed`. Seed 146 with `--upstream postgres` failed without the fix. The case was not run on real processes.

**Cost.** None.

**Not examined.** The second time, the slow server caught up and reported that it was healthy, but did not answer `OpenFeed`. Its request for a read index probably
waited for its disk. A reader has no timeout for that answer, so one that starts on such a server may wait as well.
