# N158: a restore failed if the empty log servers had `--accept-data-loss`

**Found by** an independent model that tested backups.

**Symptom.** `livejoin restore` reported that another writer had taken over, although none ran.

**Cause.** The leader ended the writer's epoch and forked after the log's first record, which is the marker of the restore.

**Fix.** It forks once the log has an application. Before that, nothing is served and no primary commits. The default timeline of a restore
is already high enough. With a lower `--timeline`, the fork can still end the epoch before the last acknowledgement, and 11 of 12 such restores failed.
A restore whose epoch ends after it has sent the application now takes the next epoch, and succeeds if the log has exactly that application.

**Test.** `restore_into_empty_log_servers_that_accept_data_loss` among the operations tests.

**Cost.** None.
