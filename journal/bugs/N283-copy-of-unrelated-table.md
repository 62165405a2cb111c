# N283: the copy of an unrelated table resets a resume across a routing

**Found by** an independent model that tested the fix of [N122](N122-resume-across-a-routing.md).

**Symptom.** While a tab was offline, its joined table passed 50,000 rows, and a deploy copied another PostgreSQL table. The resume got
the right rows, but as a `query_changed` reset.

**Cause.** The engine computes a past result without the later routings only from the schema's `complete_position` on, which the copy of any table raises.

**Fix.** The engine does so whenever the view reads a routing that was completed after the token's position. The checksum still decides,
so no difference is applied to other rows.

**Test.** `resume_across_the_completion_of_a_routing_and_the_copy_of_an_unrelated_table`.

**Cost.** Such a resume reads whole tables, as in N122. [N151](N151-resume-across-a-copy.md) covers a missed change of the copied table itself.
