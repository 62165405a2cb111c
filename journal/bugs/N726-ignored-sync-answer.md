# N726: the client ignored the answer to its `sync` during a resume

**Found by** an independent model that tested the gateway and the client. It is a variant of [N650](N650-error-after-an-equal-one-shot-version.md).

**Symptom.** A tab reconnected with an invalid query and a slow resume whose access had been revoked, while a `fetchRows` resolved. The `forbidden` query was
no longer retried, and did not return after a grant.

**Cause.** `applyResults` dropped an empty update during a resume. The version of `fetchRows` therefore stayed unreached, and the next error waited for a second
`sync` to it, which a gateway does not answer.

**Fix.** Such an update counts as the connection's version and releases the requests that wait for it. It still leaves the version of the stale results unchanged.

**Test.** "is reached by an empty update during a resume" in `fetch-rows.test.ts`.

**Cost.** None.
