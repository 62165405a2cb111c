# TOOL13: a rolled-back node keeps leaving the member list after a restore

**Found by** an independent model that tested the operator's tools.

**Symptom.** An upgrade was finalized, and an earlier backup was restored while engines and gateways ran. An engine of the previous release was then ready, but `livejoin
status` kept reporting it as failed.

**Cause.** The version of gossip only rises (`raise_version`), and running nodes pass it on. The previous release cannot read that gossip, although the log's version
allows it again.

**Fix.** A node takes the version of each log server that it syncs with, also a lower one. After it has lowered its version, only a log server raises it again. Otherwise the peers that
have not synced yet would.

**Test.** `list_a_rolled_back_engine_after_a_finalization_and_a_restore` in `crates/runtime`.

**Cost.** During a finalization, a node that syncs with a lagging log server gossips at the old version until its next sync.
