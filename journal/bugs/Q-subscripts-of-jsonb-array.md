# Two subscripts of a `jsonb[]` read inside its element

**Found by** the model that fixed the SQL leads, in a comparison of 150 unusual statements with PostgreSQL.

**Symptom.** `documents[1][0]` returned an element of the first document, and is NULL in PostgreSQL. `id <>-3` and the names
`top`, `semi` and `anti` were refused.

**Cause.** Subscripts were applied one at a time, whereas PostgreSQL reads them as dimensions. The parser knows those words
from other dialects.

**Fix.** A further subscript of an array gives NULL, and the tokens are rewritten before parsing.

**Tests.** `treat_consecutive_subscripts_of_an_array_as_dimensions` and
`accept_names_and_operators_that_the_parser_reads_as_other_dialects_do` in `differential`.

**Cost.** A query that relied on it needs `(documents[1])[0]`.
