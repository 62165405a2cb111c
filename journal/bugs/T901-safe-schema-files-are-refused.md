# T901: the fixes of T401 and T402 refuse safe schema files

**Found by** an independent model that tested the last fixes of access. `540a432` accepts them.

**Symptom.** With a subscriber role, a `GRANT` on `f(vector)` after `CREATE FUNCTION f(vector(1536))` was refused.

**Cause.** The modifier of an unsupported type was part of the signature.

**Fix.** It is ignored. The test is `ignore_the_modifier_of_an_unsupported_type_in_a_signature`.

An `ADD COLUMN` was also refused after any wildcard, a comma join or a similar alias, and so was a replaced view below another. The binder now [hides later columns](T401-definitions-bound-at-end-of-file.md).
The test is `accept_a_later_column_that_no_view_can_read`.

**Still open.** A signature that was declared with `%TYPE`, and `DROP FUNCTION IF EXISTS` beside an overload of an unsupported type.
The expected failure is `accept_a_grant_on_a_function_that_was_declared_with_the_type_of_a_column`.
