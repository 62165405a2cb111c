# A18: primaries serve an empty database after an interrupted restore

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A restore was killed while it verified the file. The primaries then created an empty database, and acknowledged writes.

**Cause.** The restore wrote its first record only after the verification, so the log looked new.

**Fix.** The restore first commits an empty record, and verifies the file while it holds the epoch. Primaries refuse a log with records
but no application. Another restore accepts a log that has only that record, so a corrupt file still needs no new log. The retention
does not pass the record meanwhile, because a backup may have a fork at position 0.

**Test.** `backup::refuse_a_log_whose_restore_ended_during_the_verification` among the operations tests.

**Cost.** To start an empty database after a refused backup, the log must be emptied.
