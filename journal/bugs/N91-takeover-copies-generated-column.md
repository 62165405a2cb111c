# N91: after a takeover, an update of no input copies the table (open)

**Found** by an independent model that tested the fix of [X8](X8-generated-column-inputs.md). A generated column had two inputs that no query reads,
one of them TOASTed. After a restart of the source, an update of neither reset the table's subscriptions.

**Cause.** The log has neither input. The update omits the large one, and nothing shows whether the short one has changed.

**Why it is open.** No fix was implemented. A hash of the short input in the log would reveal a value with little entropy, which is the leak of X8.
Reading the row from PostgreSQL is exact only while no later commit has changed it, and the state machine does no I/O.

**Test.** `follow_an_update_of_no_input_of_a_generated_column_after_a_restart` is an expected failure.
