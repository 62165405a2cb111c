# TOOL23: the demo repeats, loses and reorders writes

**Found by** an independent model that tested the demo's page.

**Symptom.** A retry after a lost reply created a second comment or issue. A comment that failed after its card had closed was lost. Of two quick edits, a delayed first
one won.

**Cause.** `sendWrite` gives each attempt a new id, and sends writes concurrently. A comment's text is state of its form.

**Fix.** A new issue or comment has a key that its retries keep. The backend maps it to the row's id, and treats `duplicate_key` as `ON CONFLICT DO NOTHING`. The primary's
`Idempotency-Key` was not used: it expires, and a replay does not commit the retry's mutation id. A retry has no optimistic edit, since the results may have its row.

A tab sends one request at a time, with a timeout of 20 s. A request that has failed in the tab can still arrive, so the backend refuses one whose mutation id is older than the tab's last.
Failed texts are state of the page, and the card shows them.

`examples/nextjs` also lost the text of a failed insert, and a retry had a new id. It now lists failed writes, and repeats them with the same id.

**Tests.** "failed writes and long lists" in `browser.test.ts`, and the end of `nextjs.test.ts`.

**Cost.** A slow request delays the tab's later writes, whose optimistic edits still show at once.
