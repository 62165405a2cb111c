# TOOL24: the demo's list is cut off, and does not mark old rows

**Found by** an independent model that tested the demo's page.

**Symptom.** A list of over 50 issues ended without a notice. After a change of the filter on a slow link, the previous rows stayed under "Live".

**Cause.** `issue_list` has `LIMIT 50`, and `list.tsx` ignores the status `stale`.

**Fix.** The list uses `useLiveList`, with a button for more. It, the open issue, its comments and `examples/nextjs` dim `stale` rows, as the board does.

**Tests.** "TOOL24: ..." and "the rows of the previous filter are marked until the new ones arrive" in `browser.test.ts`.

**Cost.** None.
