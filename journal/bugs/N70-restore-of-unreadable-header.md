# N70: primaries served an empty database after a restore that could not open its file

**Found by** an independent model that tested the fixes of the operator's tools.

**Symptom.** A restore failed on a corrupt header. The primary that was started next created an empty database, and acknowledged writes.

**Cause.** The fix of A18 marked the log before it verified the rows, but after it had opened the file.

**Fix.** The restore marks an empty log in any case, and then reports why it cannot open the file.

**Test.** `refuse_a_log_whose_restore_could_not_open_the_backup`.

**Cost.** A wrong `--input` is reported only once the log servers answer.
