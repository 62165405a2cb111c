# TOOL22: the demo's failed title overwrites a newer one

**Found by** an independent model that tested the demo's page.

**Symptom.** A title's save failed, another tab saved a newer title, and the first tab pressed Escape. The failed title stayed, and replaced the newer one.

**Cause.** `useField` shows a failed value until it is saved, and the field saves it whenever it loses the focus. Nothing discards it.

**State.** Open. No fix has been attempted.

**Test.** The expected failure "TOOL22: ..." in `browser.test.ts`.
