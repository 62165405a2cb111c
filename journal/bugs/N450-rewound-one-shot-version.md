# N450: a first result waited for a version that a rewind had discarded

**Found by** an independent model that tested the fix of [N381](N381-version-of-a-one-shot-answer.md).

**Symptom.** On a quiet connection, a result stayed `loading` for 15 to 20 s.

**Cause.** The gateway answered the `sync` for the version of a `fetchRows` answer with `rewound`, which only `waitForVersion` handled.

**Fix.** The client then sends `sync` for the start of the next timeline.

**Test.** `fetch-rows.test.ts`.

**Cost.** None.
