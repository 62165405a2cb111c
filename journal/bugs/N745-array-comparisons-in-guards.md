# N745: `check` accepted comparisons that test only a part of a list

**Found by** an independent model that tested the fix of N641.

**Symptom.** A client read another project through `ARRAY[(:ids)[1]] = :jwt_ids` or `:ids >= :jwt_ids`. The correct guard `array_remove(:ids, NULL) <@
:jwt_ids` was refused.

**Cause.** In a comparison or a key, any array that was computed from the parameter counted as all of it. The lexicographic `>=` counted as `=`.

**Fix.** Only an array with all elements counts, with or without NULL, and only with `=` or `<>`. A concatenation with further elements was tried and
left out, because they would add to a count.

**Test.** `refuse_guards_that_one_element_of_an_array_satisfies` and `accept_guards_that_test_every_element_of_an_array` in `crates/sql`.

**Cost.** None.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
