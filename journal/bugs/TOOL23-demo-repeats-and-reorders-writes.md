# TOOL23: the demo repeats, loses and reorders writes

**Found by** an independent model that tested the demo's page.

**Symptom.** A retry after a lost reply created a second comment or issue. A comment that failed after its card had closed was lost. Of two quick edits, a delayed first
one won.

**Cause.** `sendWrite` gives each attempt a new id, and sends writes concurrently. A comment's text is state of its form.

**State.** Open. No fix has been attempted. These are bugs of the page and its backend, and not of the client library.

**Test.** The expected failure "TOOL23: ..." in `browser.test.ts` covers the retry. The other two have no test.
