# O18: a deploy replaced every unchanged row object

**Found by** an independent model that tested the clients.

**Symptom.** After a deploy changed a `LIMIT`, none of three unchanged rows was the same object.

**Cause.** The client matched the rows of a reset by key, and keys depend on the query's fingerprint and parameters.

**Fix.** A row with a new key reuses a removed row with equal values, each at most once. Deriving keys from the query's name was
first rejected, because it invalidates every resume token. Once [K18](K18-row-id-collision.md) did that anyway, keys came to depend on the name, the
parameters and the result columns instead of the statement. A checksum still depends on the statement.

Keys do change with the columns, so that they cannot link values that no one query selects together. They also change with the joins or grouping
that identify a row.

**Tests.** "a reset that changes all keys reuses each equal row once" in `clients/typescript/test/rows.test.ts`, and
`keep_the_row_keys_of_a_changed_query_with_the_same_name_and_columns` in `dataflow`.

**Cost.** A reset serializes each row whose key is new or removed.
