# N663: a run without a sampled commit gets the WAL of another

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
The stream delivered a commit of a run to which no session was connected. A restore lost it, and it was confirmed.

**Cause.** The sample of the run before it proved all WAL of that earlier run.

**Fix.** A sample of an earlier run proves its WAL only as far as the log followed that run.

**Test.** `end_a_proof_where_the_log_has_left_its_run`.

**Cost.** If the server returns to a copy from before a restart, the commits that the source read only after that restart are `rewound`.
