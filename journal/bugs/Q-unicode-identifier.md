# `u&"a"` was read as `u & "a"`

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** With a column `u`, the query returned a bitwise AND instead of column `a`.

**Cause.** The tokenizer knows `U&'...'` strings, but not such identifiers.

**Fix.** The three adjacent tokens become one identifier, whose escapes the tokenizer decodes as those of a string.

**Tests.** `read_unicode_escapes_in_identifiers` in `differential`.

**Cost.** None.
