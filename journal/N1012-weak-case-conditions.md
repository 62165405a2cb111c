# N1012: `check` accepts further weak first conditions of a `CASE`

**Found by** an independent model that tested the fix of [N980](N980-sound-alternatives-are-refused.md), which caused it.

**Symptom.** `CASE WHEN array_position(:ids, :jwt_sub) IS NOT NULL THEN true ELSE ... END` was deployed, and a member of project 1 read project 2 with `[1, 2]`. So were a test of
`(:ids)[1]` beside `cardinality(:ids) > 0`, and `count(*) = 1`. `fada124` refused them, but also the sound guard of that form.

**Cause.** By the code, `IS NULL` drops the direction of `array_position`, and any read of the length makes a subscript unknown. Only a condition that is known to be weak is refused.

**Open.** No fix was tried. It is a part of what remains of [N812](N812-guards-that-resemble-a-full-test.md).

**Test.** The expected failure `refuse_an_array_expression_that_one_element_satisfies` in `crates/sql`.
