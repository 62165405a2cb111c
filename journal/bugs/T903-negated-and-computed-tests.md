# T903: `check` accepts conditions whose outcome a client decides

**Found by** an independent model that tested the last fixes of access. It is open, and `540a432` has it too.

**Symptom.** Each of these sent a hidden row. Under `replaced_by_queries`: `:u = COALESCE(:u, :jwt_sub)` and `:u = :jwt_sub + :d`. As the guard of a query with two keys:
`NOT (ARRAY[:a, :b] <@ :jwt_denied)`, `CASE WHEN NOT member(:a) AND NOT member(:b) THEN false ELSE true END`, and `:a IN (:b, :jwt_project)`.
With an optional claim, `title || CASE WHEN is_banned THEN NULL ELSE '' END` is accepted too. `:s <> ''` still counts as a test of `:s`.

**Cause.** `tested_parameters.rs` follows no polarity, and counts a parameter as tested by any comparison in which it is alone.

**What was tried.** Three testers in a row each found further forms after a fix by form (T403, T702, T703), and two fixes refused safe guards (T701, T902). A fix by one rule is still to try:
convert the condition to negation normal form, and count only `key = value`, where the value reads no client parameter.

**Test.** The expected failure `refuse_a_guard_that_denies_two_keys_only_together`.
