# A restart listed parts as missing that its own snapshots covered

**Found by** [the stricter schedule](bugs/F5-disk-faults-in-the-simulation.md) of the log's simulation, with seed 783.

**Symptom.** A server repaired itself and was ready. All servers crashed, and another one lost its disk. No server became ready again,
although every row was on some disk.

**Cause.** The server had repaired expired parts by copying a peer's snapshots. Their removal from its list of missing parts is not
journaled, and a restart repeated it only once a peer said again that they had expired. That peer's disk was the lost one.

**Fix.** A start compares the missing parts with the server's own snapshots.

**Test.** `missing_parts::miss_no_part_after_a_restart_that_a_copied_snapshot_covers`. **Cost.** One lookup per missing part at a start.
