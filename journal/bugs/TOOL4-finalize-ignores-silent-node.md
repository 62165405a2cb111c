# TOOL4: `finalize-upgrade` ignored a silent old node

**Found by** an independent model that tested the operator's tools.

**Symptom.** With an old gateway paused for 8 s, the upgrade was finalized, irreversibly.

**Cause.** A node that had left the member list counted as stopped, whether it had shut down or failed.

**Fix.** The nodes that `status --check` lists as failed also prevent it.

**Tests.** `find_an_upgrade_target_only_if_every_member_and_log_server_supports_it`.
