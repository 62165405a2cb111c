# N341: a generated text of a floating-point number differs

**Found** by an independent model that tested the PostgreSQL source.
With `extra_float_digits = 0`, PostgreSQL stored fewer digits than the source computed.

**Cause.** PostgreSQL treats that conversion as immutable, but it reads the setting of the writing session, which the stream lacks. The implicit cast to the
column's type also escaped the check of the database's settings.

**Fix.** Such a stored column is refused, since no computation can equal it. A virtual one is checked against the database's setting.

**Test.** `refuse_a_stored_expression_that_depends_on_the_float_digits_of_the_writer`.

**Cost.** It is also refused where every writer has the default setting.
