# A repeated `livejoin rewind` discards newer commits

**Found by** an independent model that tested the operator's procedures.

**Symptom.** The manual says that a repeated rewind gets 409. The command succeeded again, and discarded what had been committed in
between.

**Cause.** It sent the current timeline, which defeats the precondition of the request.

**Fix.** Without `--timeline`, the command refuses a position at which the current timeline starts, and names the option.

**Test.** `commands::discard_nothing_more_when_a_command_is_repeated` among the operations tests.

**Cost.** An intended second rewind to the same position needs `--timeline`.
