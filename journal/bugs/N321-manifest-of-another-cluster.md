# N321: `rewind --data-dir` discarded the commits of another cluster

**Found by** an independent model that tested the operator's tools.

**Symptom.** A directory had the `cluster.json` of a killed `up` whose port another cluster had taken, or was a copy of a running cluster's. `rewind`
discarded the commits of that other cluster.

**Cause.** Commands trusted the URLs in the file, which only a clean stop removes.

**Fix.** They also require that a supervisor holds the directory's lock, as `76a3214` does too. The test takes a shared lock for an instant, so a
starting `up` waits for such a holder, and refuses only an exclusive one.

**Test.** `refuse_the_manifest_in_a_copy_of_a_running_cluster` in `crates/livejoin/tests/cli.rs`.

**Cost.** A copy of `cluster.json` no longer selects a cluster; `--url` does.
