# A type is changed and changed back without a rewrite

**Found** as a lead, by reading the code.
An `integer` that was an `oid` meanwhile stayed unreadable, and a `timestamp` showed versions at which it had a zone.

**Cause.** The source ignored the types in the stream's relation messages, and waited only after a change of a text column.

**Fix.** A change under another built-in type copies the table. The wait also covers `integer` and timestamp columns.

**Tests.** `copy_after_a_row_was_written_under_a_type_that_was_reverted_without_a_rewrite` and
`deliver_no_version_under_a_type_that_was_reverted_between_two_checks`.

**Cost and limits.** After any `ALTER` of such a column, its table waits until the source has caught up. A domain in the stream is not resolved to its base type.
