# N953: a probe without a response causes handovers

**Found** by an independent model that tested the fixes of N702, N705 and N846.

**Symptom.** Behind a proxy that ignores physical replication, each reconnect took 4.4 s and a handover, and a reload up to 55 s.

**Cause.** The fix of [N702](N702-lost-commit-above-the-anchor.md) repeated a failed probe in every session, while the source still counted as disconnected. Its timeout
equalled the delay of a handover, and the successor started from the beginning.

**Fix.** A source counts as connected before it reads any physical WAL. The probe runs once per activation and run, for at most 1 s. After a failed probe, a
reload for the publication reads no proof.

**Test.** `probe_physical_replication_once_per_run_if_it_gets_no_response`.

**Cost.** After a probe that failed by chance, markers replace keepalives until the next takeover or restart.
