# N915: a value that is compared with an array of a domain was not rounded

**Found by** an independent model that tested the PostgreSQL source, as a lead.

**Symptom.** With a domain over `numeric(4, 1)` and a column that is an array of it, `prices = '{1.25}'` matched the row `{1.3}` only in PostgreSQL.

**Cause.** PostgreSQL gives an untyped operand the column's array type, and a domain's input function applies its type modifier. livejoin treats a domain as its base type.

**Fix.** The schema's names list such columns. A literal or parameter that is compared directly with one is cast to the column's type.

That missed expressions such as `coalesce(prices, prices)`, `CASE` and unions. Following the domain through each construct would repeat PostgreSQL's type
resolution. Instead, a statement that computes with such a column is refused if it has any other untyped value that rounding could change. The message names the cast.

**Tests.** `refuse_an_untyped_value_that_an_array_of_a_domain_may_round` in `sql`, `round_a_value_that_is_compared_with_an_array_of_a_domain` in `differential`, and
`round_only_a_parameter_that_is_compared_with_an_array_of_a_domain` in `postgres`.

**Cost.** Some values that PostgreSQL would not round need a cast too.
