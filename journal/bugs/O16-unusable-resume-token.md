# O16: an unusable token gets the wrong answer

**Found** by two independent models, which tested the engines and recorded histories. A handle that did not match its version
got `query_changed` or `rewind` instead of `expired`, and a malformed token closed the connection.

**Cause.** The engine named every mismatch after a cause that it had not verified. The gateway parsed a `subscribe` as a
whole, so any entry's error was the message's.

**Fix.** A mismatch is `rewind` only if the token's version was discarded (since `953ba5e`), `query_changed` only if a table
or routing was copied after it, and otherwise `expired`. `query` and `resume` are parsed per entry, as `params` has been
since `953ba5e`: a malformed token gets an `unknown_history` reset, and a malformed name `unknown_query`. That includes
strings with an unpaired surrogate. Only an entry without a valid `id` closes the connection.

**Tests.** `reset_a_token_that_does_not_match_its_version_as_expired` and
`end_or_reset_only_the_malformed_entries_of_a_subscribe`.

**Cost.** None.
