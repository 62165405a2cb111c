# TOOL22: the demo's failed title overwrites a newer one

**Found by** an independent model that tested the demo's page.

**Symptom.** A title's save failed, another tab saved a newer title, and the first tab pressed Escape. The failed title stayed, and replaced the newer one.

**Cause.** `useField` shows a failed value until it is saved, and the field saves it whenever it loses the focus. Nothing discards it.

**Fix.** Only Enter or a further edit sends a failed value again, and Escape discards it. The failure of an edit that a later one has replaced is only logged.

**Tests.** "TOOL22: ..." and "only Enter sends a failed title again" in `browser.test.ts`, with Preact and React.

**Cost.** None.
