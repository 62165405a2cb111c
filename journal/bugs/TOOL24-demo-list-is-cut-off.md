# TOOL24: the demo's list is cut off, and does not mark old rows

**Found by** an independent model that tested the demo's page.

**Symptom.** A list of over 50 issues ended without a notice. After a change of the filter on a slow link, the previous rows stayed under "Live".

**Cause.** `issue_list` has `LIMIT 50`, and `list.tsx` ignores the status `stale`.

**State.** Open. No fix has been attempted.

**Test.** The expected failure "TOOL24: ..." in `browser.test.ts` covers the limit. The unmarked rows have no test.
