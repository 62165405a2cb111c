# N71: running engines ignore a log that was restored to one server

**Found by** an independent model that tested the fix of [L10](L10-single-server-replaces-log.md).

**Symptom.** After a restore from three log servers to one, no commit was delivered until the engines restarted.

**Cause.** A reader required two reports of the new log, by the server count of the previous one.

**Fix.** A server's identity includes the timeline once its log has an application, and readers get each change of it. A running reader
follows a log of one server if that timeline is above its own, and none of its servers reports a quorum of the current log. A server that
was started with a wrong list creates a log on timeline 1, and is still ignored.

**Rejected.** Following a single server whenever the others are silent, which would reopen L10.

**Test.** `log_identity::follow_a_single_server_once_its_log_has_a_higher_timeline` in `crates/primary`.

**Second fix.** That missed a restore on a timeline that is not higher. A restore now [ends at the Unix time](N72-reused-timeline.md) as its position, so
a reader also follows a forked log whose position is between its own choice of a log and the present. An earlier restore is below that range, and
a log that was only rewound has small positions. The test is `follow_a_single_server_on_the_same_timeline_once_its_position_is_a_recent_time`.

**Cost.** Two fields in the link protocol. If the timeline is not higher and the clock of the restore is also wrong, the log looks like that of an
earlier restore, which must not be followed. The engines then need a restart.

**Expected failure** for what remains: `follow_a_single_server_on_the_same_timeline_whose_clock_was_behind`.
