# TOOL14: `livejoin up` never deploys an edit from before its first start after an upgrade

**Found by** an independent model that tested the operator's tools.

**Symptom.** The queries of a data directory of `0a24ba4` were edited before the first start of the next release. No later start deployed them.

**Cause.** `0a24ba4` kept no record of the deployed files. `run_up` records the present ones, as if they had been deployed.

**State.** Open. No fix has been attempted. Deploying at the second start would also deploy unedited files, which ends the way back to `0a24ba4`. `livejoin deploy` or a
further edit deploys them.

**Test.** The expected failure `deploy_an_edit_at_the_second_start_of_up_after_an_upgrade` among the PostgreSQL tests.
