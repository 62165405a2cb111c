# TOOL14: `livejoin up` never deploys an edit from before its first start after an upgrade

**Found by** an independent model that tested the operator's tools.

**Symptom.** The queries of a data directory of `0a24ba4` were edited before the first start of the next release. No later start deployed them.

**Cause.** `0a24ba4` kept no record of the deployed files. `run_up` records the present ones, as if they had been deployed.

**Fix.** Without a record, `up` asks the active writer for the checksum that `0a24ba4` stored of its directory, or else for that of the queries, and deploys only if its files differ.
So unedited files still keep the way back to `0a24ba4`, and do not undo a `livejoin deploy`.

**Test.** `deploy_an_edit_at_the_second_start_of_up_after_an_upgrade` among the PostgreSQL tests, and `match_the_directory_checksum_of_an_earlier_release` in `crates/sql`.

**Cost.** None. A data directory in which `540a432` has already recorded the edit still needs `livejoin deploy`.
