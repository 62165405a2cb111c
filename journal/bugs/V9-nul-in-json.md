# V9: `\u0000` in a `json` column failed the views that read it

**Cause.** `json` was validated as `jsonb`. PostgreSQL stores such a value as `json`, and fails only where it decodes the document's strings.

**Fix.** The value is accepted. `->`, `->>`, `#>`, `#>>`, `json_each`, `json_object_keys`, `json_array_elements_text` and the cast to `jsonb` fail on it, as in PostgreSQL.

**Test.** The generator of `cargo test -p livejoin-data --test postgres` produces such documents, and ones with an escaped backslash before `u0000`.

**Cost.** Those operators can now fail for `json`, so an index no longer omits the rows that fail a constant condition with one. `jsonb` is unaffected.
Leaving them infallible would have needed a text value for NUL, which PostgreSQL does not have.

**Limit.** An unpaired surrogate, or a number beyond `numeric`, still fails the views that read it. A row that an earlier build stored as unreadable stays so until it is updated or copied.
