# E5: casts and parameters ignored `array_nulls = off`

`'{NULL}'` in a column, cast to `text[]`, had a null element. PostgreSQL returns the text `NULL`.

**Cause.** Only literals were checked for the setting. The new test showed that this check missed `E'...'` and `$$...$$` too.

**Fix.** Casts and parameters in the text form follow the setting. A JSON `null` in a parameter's list stays NULL. The literal is refused in every syntax.
Refusing all such casts was the alternative, but would have failed queries whose values never contain the word.

**Tests.** `cast_text_to_an_array_without_array_nulls`, `parse_an_array_parameter_without_array_nulls` and `refuse_only_the_queries_that_depend_on_an_unsupported_setting`.
