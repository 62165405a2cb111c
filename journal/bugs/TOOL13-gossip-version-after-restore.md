# TOOL13: a rolled-back node keeps leaving the member list after a restore

**Found by** an independent model that tested the operator's tools.

**Symptom.** An upgrade was finalized, and an earlier backup was restored while engines and gateways ran. An engine of the previous release was then ready, but `livejoin
status` kept reporting it as failed.

**Cause.** The version of gossip only rises (`raise_version`), and running nodes pass it on. The previous release cannot read that gossip, although the log's version
allows it again.

**State.** Open. No fix has been attempted. From the code, stopping all nodes and then starting all ends it.

**Test.** The expected failure `list_a_rolled_back_engine_after_a_finalization_and_a_restore` in `crates/runtime`.
