# N1012: `check` accepted weak first conditions of a `CASE`

**Found by** an independent model that tested the fix of [N980](N980-sound-alternatives-are-refused.md), which caused it.

**Symptom.** Under `CASE WHEN array_position(:ids, :jwt_sub) IS NOT NULL THEN true ELSE ... END`, a member of project 1 read project 2 with `[1, 2]`.

**Cause and fix.** Those of [N812](N812-guards-that-resemble-a-full-test.md). The guard now also runs for `[2]`.

**Test.** `require_the_guard_for_each_element_of_an_array` in `livejoin`.
