# LEAK12: an error quoted the value of a hidden row

**Found by** an independent model that compared row level security with PostgreSQL's. U25 is the same leak through an aggregate or a window.

**Symptom.** A policy's cast failed on another user's row, and every subscriber got `invalid input syntax for type boolean: "confidential"`.

**Cause.** Messages kept their operands unless one of four rules recognized a risk: a test of several columns, a second error, replaced columns, a failed join key.
A policy on one column matched none.

**Fix.** No client gets an operand. The engine replaces quoted text and numbers where it ends the view, and logs the whole message. The four rules are deleted.

**Rejected.** Quoting a value if its row is provably readable. An output column can still read hidden rows, through a definer function, a view's owner or an
aggregate, so each construct would need a proof, and a missing one is a leak.

**Tests.** `quote_no_stored_value_in_any_operator_or_function`, and the tests of unreadable values, which now find the key in the log.

**Cost.** A developer finds the failing value or key in the engine's log, and no longer in the browser.
