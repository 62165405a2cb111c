# N951: after the crash of a backend, a failover reports surviving commits as rewound

**Found** by an independent model that tested the fixes of N702, N705 and N846.

**Symptom.** A backend was killed. After a later failover within the same 16 MiB of WAL, every commit since the crash got `rewound`.

**Cause.** The recovery ends a scan of the WAL, but keeps the server's start time, so no commit after it was sampled.

**Fix.** Each session samples its first commit above its flush LSN. The checkpoint keeps 80 samples, and evicts such further ones first once it has more than 16.

**Tests.** `confirm_a_commit_after_the_crash_of_a_backend_that_a_lagging_standby_has` and `sample_the_first_commit_of_each_session_without_evicting_older_wal`.

**Cost.** Up to 16 more samples in the checkpoint.
