# N564: `a ~~ b || c` was grouped differently from PostgreSQL

**Found by** an independent model that compared expressions with PostgreSQL.

**Symptom.** The result was a boolean, and PostgreSQL's a text.

**Cause.** The parser gives the pattern operators the precedence of `=`. In PostgreSQL they have that of `||`.

**Fix.** The combination is refused, like the other two that the parser groups differently. PostgreSQL refuses it in a condition too.

**Test.** `crates/sql/tests/cases/errors.txt`.

**Cost.** Such a query needs parentheses.
