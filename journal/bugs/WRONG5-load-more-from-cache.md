# WRONG5: `loadMore` brought deleted rows back

**Found by** an independent model that tested the clients.

**Symptom.** After a return to a list, `loadMore` replaced its live rows with older cached ones. The first page could likewise be older than the last rows of the previous visit.

**Cause.** Each `limit` has its own cache entry, and the hook took any rows of the longer one.

**Fix.** Stored rows must not be older than a change of the same list. The longer result replaces the shorter one only once it is as current.

**Test.** `a list does not return to ...` (two tests) in `react.test.tsx`.
