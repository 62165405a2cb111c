# N992: a restart ignores a base whose version a rewind has discarded

**Found by** an independent model that tested the fix of [N892](N892-base-of-a-discarded-version.md). It also occurs without that fix.

**Symptom.** A rewind of one commit to another table discarded the version at which the engine had loaded an input of 150 MB. The engine restarted before it had written a newer base,
loaded the input again, and a token from after the rewind got an `expired` reset. With a restart 200 s after the rewind, it resumed.

**Cause.** The fix of N892 changed only past reads. A starting engine still adopts a base only if no rewind has discarded its version.

**Before the redesign.** No fix was tried.

**Test.** The expected failure `resume_after_a_restart_from_a_base_whose_version_is_discarded` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test. The restart still loads the input again.
