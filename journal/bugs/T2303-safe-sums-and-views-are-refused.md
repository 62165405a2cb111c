# T2303: the fixes of E6 and T402 refused safe queries

**Found by** an independent model that tested the fixes of the source and of guards.

**Symptom.** The average of each group's median was refused as a sorted sum. Without a subscriber role, any `CREATE CAST`, and a `\connect` before the first table or after the last function, refused every view and function.

**Cause.** Each value that was computed from a sorted aggregate counted as sorted, and not only its elements. A cast and a `\connect` counted for every definition.

**Fix.** Only a set function over such an aggregate gives sorted rows. An explicit cast to a user-defined type counts for the definitions that have a cast or name its type, and a `\connect` only between objects, for the later ones.
Other casts and a `\connect` to the same database remain, as parts of [T1104](T1104-safe-queries-of-schema-files.md).

**Tests.** `refuse_an_ordered_sum_of_floats` and `refuse_only_the_views_that_could_use_an_explicit_cast_without_a_subscriber_role`.
