# J3: a drain waited for standbys that their target refused

**Found by** an independent model that reviewed the engine's code.

**Symptom.** While the other engines were above 70% of their pools, a draining engine kept its views until its timeout, and they then all failed over at once.

**Cause.** A view moves by a standby, whose fetch is not sent while its target refuses standbys.

**Fix.** If the target keeps up with the log and still refuses standbys, the views of a draining engine resume there, at the pace of its answers. Its standbys close without a replacement.

**Test.** `drain_an_engine_whose_views_get_no_standby` and `drain_an_engine_whose_standbys_get_no_replacement` in `crates/simulation`.

**Cost.** Those views wait for one fetch each.
