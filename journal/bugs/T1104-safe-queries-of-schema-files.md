# T1104: the fixes of T401 and T402 refuse safe queries

**Found by** an independent model that tested [the proof of guards](../guard-proofs.md). `540a432` accepts them.

**Fixed.** With `CREATE OPERATOR = (LEFTARG = uuid, RIGHTARG = text, ...)`, every query with `=` was refused, also on integers. A comparison between two of the categories
text, UUID, boolean, number and date is now skipped: the binder refuses such operands, and for an untyped operand PostgreSQL prefers a built-in operator. That does not hold for
`varchar`, enums and arrays, which have no comparisons of their own. `accept_a_comparison_only_beside_an_operator_that_postgres_does_not_select` checks 256 pairs of types against PostgreSQL.

**Still open.**

- Any other operator refuses every query with its symbol, also if it is outside the search path or dropped.
  An operator `*` refuses `SELECT *`, and a function `round(double precision, integer)` refuses `round(numeric, integer)`. `check_query` compares tokens, and not types.
  The expected failure is `accept_a_query_beside_an_arithmetic_operator_for_other_types`.
- To count the columns of a replaced view with `*` or `UNION`, the binder binds its earlier definition. So a dependent view is refused if that definition called a dropped or
  unsupported function. The expected failure is `accept_a_view_whose_replaced_definition_is_not_supported`.

With a subscriber role, the output of `pg_dumpall --schema-only` is refused too, as documented, since `\connect postgres` follows the tables.
