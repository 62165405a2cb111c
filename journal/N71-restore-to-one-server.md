# N71: running engines ignore a log that was restored to one server

**Found by** an independent model that tested the fix of [L10](L10-single-server-replaces-log.md).

**Symptom.** After a restore from three log servers to one, no commit was delivered until the engines restarted.

**Cause.** A reader required two reports of the new log, by the server count of the previous one.

**Fix.** A server's identity includes the timeline once its log has an application, and readers get each change of it. A running reader
follows a log of one server if that timeline is above its own, and none of its servers reports a quorum of the current log. A server that
was started with a wrong list creates a log on timeline 1, and is still ignored.

**Rejected.** Following a single server whenever the others are silent, which would reopen L10.

**Test.** `log_identity::follow_a_single_server_once_its_log_has_a_higher_timeline` in `crates/primary`.

**Cost.** One field in the link protocol. A restore to one server on a timeline that is not above the lost one still needs a restart of the engines.
