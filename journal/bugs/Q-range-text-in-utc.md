# A `tstzrange` declared as `text` was shown in UTC

**Found by** an independent model that tested the product, as a lead.

**Symptom.** In a database with another `TimeZone`, the column, its cast to `text` and its JSON differed from PostgreSQL's. The cast
and the JSON of a range of dates also ignored `DateStyle`, and those of a geometric type `extra_float_digits`.

**Cause.** The source stores the text that its own session prints, and that session has fixed settings.

**Fix.** The binder converts the bounds to the session's zone wherever a query reads the column. The stored text stays in UTC, so
stored logs remain valid, and a change of the zone copies no table. Reading the rows in the role's zone would have needed both.
Under an unsupported `DateStyle` or `extra_float_digits`, the conversion to text or JSON is refused, as it is for a date or a `real`.

Only [listed types of extensions](E8-sampled-equivalence.md) can be read as text.

**Tests.** `show_ranges_that_are_declared_as_text_in_the_zone_of_the_database`, `refuse_to_convert_a_foreign_text_form_that_a_setting_changes`.

**Cost.** Outside UTC, each bound that a query reads is parsed and printed again.
