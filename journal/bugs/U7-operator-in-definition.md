# U7: a definition used the built-in operator instead of a user-defined one

**Found by** an independent model that listed the documented caveats. Another suspected the same of `IS NOT DISTINCT FROM` in a policy, which a test confirmed.

**Symptom.** With a user-defined `=`, a function's string body, a view or a policy gave the result of the built-in operator, without a refusal. A user-defined cast was ignored in the same way.

**Cause.** Only a query's own text was tested for overloads, and on the path of the source's role. A printed definition does not name the operator behind `IS DISTINCT FROM` or `NULLIF`, or a cast's function.

**Fix.** Each inlined string body is [tested as a statement](../name-resolution.md#options), and each statement on the path that its role has. A printed definition is refused if its node tree has a
user-defined operator or cast.

**Tests.** `refuse_only_the_string_bodies_for_which_postgres_selects_a_user_defined_operator`, `refuse_a_user_defined_operator_or_cast_that_the_text_of_a_definition_does_not_name`,
`test_for_overloads_on_the_search_path_of_the_subscribers`.

**Cost.** If an overload may apply to a body, the source's role needs `USAGE` on the schemas that the body names.
