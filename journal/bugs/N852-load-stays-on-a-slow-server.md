# N852: a load stays on a slow log server

**Found by** an independent model that tested the fix of [N830](N830-backlog-stays-on-a-slow-log-server.md).

**Symptom.** One of three log servers had 5 Mbit/s to the engines. After a deploy or a start with an empty disk, first results over 64 MB took 18 to 62 s for some partitions.
With that server killed, they took 2 to 4 s.

**Cause.** A stream is loaded from one server, and nothing replaces a server that keeps sending and has no lag.

**State.** Open; no fix has been attempted. A change of the server restarts the load, so N830's timeout would delay every long load on a healthy cluster, and every load
on a slow link of the engine itself. The reader needs the rates of the other servers, or a load that can continue elsewhere.

**Test.** The expected failure `move_a_load_from_a_slow_server_to_an_idle_one` in `crates/reader`.
