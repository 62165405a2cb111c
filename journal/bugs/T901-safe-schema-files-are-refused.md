# T901: the fixes of T401 and T402 refuse safe schema files

**Found by** an independent model that tested the last fixes of access. `540a432` accepts them.

**Symptom.** With a subscriber role, a `GRANT` on `f(vector)` after `CREATE FUNCTION f(vector(1536))` was refused.

**Cause.** The modifier of an unsupported type was part of the signature.

**Fix.** It is ignored. The test is `ignore_the_modifier_of_an_unsupported_type_in_a_signature`.

**Still open.** An `ADD COLUMN` is refused after a view or policy with any wildcard, a comma join, or an alias that equals the table's or the column's name. So are a replaced view below another,
a signature that was declared with `%TYPE`, and `DROP FUNCTION IF EXISTS` beside an overload of an unsupported type. The check reads tokens, and should bind each definition where it is declared.
The fix of T401 stays, since the old bug exposed columns. The expected failure is `accept_a_later_column_that_no_view_can_read`.
