# X10: a part of a password is printed

**Found** by an independent model that tested the PostgreSQL source.
With an unescaped `/` in the URL's password, the text before it was printed as an invalid port.

**Cause.** The parser quoted what it rejected. `953ba5e` replaced it, which fixed that input. But a password that began with digits, or had
`@` before `/`, still parsed, and its parts were printed as a port, a host or an unknown parameter.

**Fix.** A URL with `@` in its path is refused, and an unknown parameter is not named where it can be the rest of a password.

**Test.** `omit_a_misplaced_password_from_errors`, with six more inputs.

**Cost.** `@` in a database name must be written as `%40`.
