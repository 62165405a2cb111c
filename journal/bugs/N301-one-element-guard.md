# N301: `check` accepted a guard for one element of a list again

**Found by** an independent model that tested the newest fixes.

**Symptom.** The query read the list with `->>` or an array cast, and a member of one project read another.

**Cause.** The fix of N241 took every use that it did not recognize for one that reads no list.

**Fix.** Every function of the parameter counts as reading the list, except comparisons and the known uses of one element.

**Test.** `refuse_a_one_element_guard_however_the_query_reads_the_list`.

**Cost.** A correct guard of this kind may need `with`.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
