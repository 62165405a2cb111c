# N741: tokens from both sides of a deploy expired together

**Found by** an independent model that tested resumes.

**Symptom.** A deploy added a query that read a further column of an input of 200 MB. When its tokens resumed together with older ones of an unchanged query, nearly all got an `expired` reset.

**Cause.** Their shared read needed a base at the oldest position with the columns of all plans. No base from before the deploy has the new column.

**Fix.** A request gets a later read if its plan has a base for fewer inputs than the plan of the oldest request.

**Test.** `split_off_the_requests_whose_columns_the_oldest_base_lacks` in `crates/engine`. It covers the split, but not the lookup of bases.

**Cost.** One more lookup of a base per plan and input.
