# L16: a log server with a hung disk stayed ready

**Found by** an independent model that tested the release `540a432`, as a lead. The log's simulation confirmed it.

**Symptom.** A server whose disk hung for 14 s answered `/readyz` with 200. A rolling restart would then take down one of the two servers on which commits depend.

**Cause.** Readiness needed only contact with the leader and a complete repair, and a follower keeps both without writing.

**Fix.** A server is not ready while a journal write has been in flight for 5 s.

**Test.** `report_no_readiness_while_a_journal_write_hangs` in `crates/log`.

**Cost.** None. An idle server notices a hung disk only at its next write.
