# N681: tokens that resume alone expired when they resumed together

**Found by** an independent model that tested the memory limits.

**Symptom.** Ten tabs went offline 12 s apart from an input of 200 MB, which was written at 0.5 MB/s. When they reconnected together, nine or ten got an `expired` reset.

**Cause.** Their common read took the base of the oldest token and the changes up to the newest. Above 32 MiB of those, the reader loads all rows instead,
and the limit on rows then refused every request.

**Fix.** A read that exceeds the limit with rows that replace a base is bisected, like that of [N680](N680-changes-between-resumes.md). The newer half can use a later base.

When a read is refused, the requests with a newer base than its oldest one are repeated in a read of their own. So a token without a base no longer resets the others.

**Rejected.** Bisecting every refused read down to single positions: an engine without bases would load 128 MiB twice per token before it resets them.

**Tests.** `bisect_a_read_whose_base_is_too_old_for_its_newest_position` in `crates/engine`, and `resume_beside_a_token_without_a_base` in `crates/simulation`.

**Cost.** If every base is too old, the resets follow up to 15 loads, and one more per base, instead of one.

**Before the redesign.** A read is bisected three times at most. Tokens of one base then expire together if the newest needs over 32 MiB of changes.
Expected failure: `resume_beside_later_tokens_of_the_same_base` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
