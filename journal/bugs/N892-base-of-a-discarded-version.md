# N892, N894: tokens from after a rewind expired

**Found by** an independent model that tested resumes across rewinds.

**Symptom.** On an input of 200 MB, tokens from after a shallow rewind got an `expired` reset once they had left the history in memory.

**Cause.** N894: a merge had ended among the discarded changes. The search returned that base, rejected it, and tried no older one. N892: the rewind had discarded the version of the
only base, but none of its changes. The search rejected it too.

**Fix.** The search skips unusable bases, since [N743](N743-deep-rewind-expires-surviving-tokens.md). A base is usable if its last change has survived, and the log then sends the
changes after the surviving part of its version. A rewind lowers the last change only of bases that are written after it, and those of a discarded version have no proof.
As for every resume, the handle's checksum verifies the result.

**Tests.** `resume_from_a_base_whose_version_is_discarded_without_any_of_its_changes` in `crates/simulation`, and `skip_a_base_that_is_not_in_the_history` in `crates/store`.

**Cost.** None.
