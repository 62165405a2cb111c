# N980: `check` refused "a member of every project, or an administrator"

**Found by** an independent model that tested the fix of [N812](N812-guards-that-resemble-a-full-test.md), which caused it.

**Symptom.** `:ids <@ :jwt_ids OR (SELECT is_admin FROM users WHERE id = :jwt_sub)` was refused, and after an upgrade its query was unknown. So were
an alternative with `min` and `max`, and the totals `array_upper(:ids, 1) - array_lower(:ids, 1) + 1` and `CASE WHEN :ids = '{}' ...`.

**Cause.** The subquery's gate holds the negated test of the array, so its columns seemed to depend on the elements. Any unrecognized alternative that
read elements counted as satisfied by one of them, and any total that could not be evaluated counted as too small.

**Fix.** The analysis skips gates. An alternative voids the others only if it is known to ignore elements: it can only become true with more of them, or it reads
a subscript and not the length. A total is refused only if it evaluates to less than the length, or reads a subscript. A `LIMIT` inside `NOT IN` no longer
counts as a limit on the outer rows.

**Test.** `accept_a_test_of_every_element_beside_a_sound_alternative` in `sql`.

**Cost.** Some weak alternatives are accepted again, and listed under N812.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
