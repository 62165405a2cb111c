# N650: after `fetchRows`, a failing subscription stayed `loading`

**Found by** an independent model that tested the fix of N451.

**Symptom.** If the answer had the connection's own version, a later subscription's error was hidden until the next update, which might never come.

**Cause.** An equal version counted as ahead of the connection. The client sent a `sync` to it, which a gateway does not answer.

**Fix.** Only a higher version counts.

**Test.** "delays no error if the connection already has it" in `fetch-rows.test.ts`.

**Cost.** None.
