# N633: a restore reported success although it had restored nothing

**Found by** an independent model that tested the fix of [N158](N158-restore-with-accepted-loss.md), which caused it.

**Symptom.** The log restarted just after the marker of a small restore had committed. The command printed "Restored" and exited with 0. Primaries refused the log.

**Cause.** The restore took the next epoch to learn its outcome. A log with only the marker counted as empty, and the restore had no record left to send.

**Fix.** Once it has sent the application, the restore fails unless the next epoch shows exactly that application.

**Test.** `report_no_success_for_a_restore_whose_records_a_restart_has_discarded` among the operations tests.

**Cost.** None.
