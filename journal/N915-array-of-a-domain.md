# N915: a value that is compared with an array of a domain was not rounded

**Found by** an independent model that tested the PostgreSQL source, as a lead.

**Symptom.** With a domain over `numeric(4, 1)` and a column that is an array of it, `prices = '{1.25}'` matched the row `{1.3}` only in PostgreSQL.

**Cause.** PostgreSQL gives an untyped operand the column's array type, and a domain's input function applies its type modifier. livejoin treats a domain as its base type.

**Fix.** The schema's names list such columns. A literal or parameter that is compared directly with one is cast to the column's type.

**Open.** The operand is not rounded if it is compared with an expression of the column, such as `coalesce`, and neither are the parameter's other uses. That needs domains
as types of their own. The expected failure is `round_a_value_that_is_compared_with_an_expression_of_a_domain_array`.

**Tests.** `round_a_value_that_is_compared_with_an_array_of_a_domain` in `differential`, and
`round_only_a_parameter_that_is_compared_with_an_array_of_a_domain` in `postgres`.

**Cost.** The subscriptions of such a query get one reset.
