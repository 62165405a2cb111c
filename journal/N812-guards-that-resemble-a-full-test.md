# N812: `check` accepts further guards that one element satisfies

**Found by** an independent model that tested the fix of N745.

**Symptom.** Seven guards were deployed that let a client read another project by adding it to a list. The likeliest was `CASE WHEN :ids = '{}' THEN
true ELSE EXISTS (...) END`.

**Cause.** The analysis ignored the later results of a `CASE`. It also accepts any expression of the array as its total, and ignores a `LIMIT` and an
alternative that it does not recognize.

**Fix.** A result of a `CASE` that one element satisfies is refused. The other six forms are open, and no fix was attempted.

**Test.** `refuse_guards_that_one_element_of_an_array_satisfies`. The expected failure is `refuse_guards_that_only_resemble_a_test_of_every_element`
in `crates/sql`.

**Cost.** None.
