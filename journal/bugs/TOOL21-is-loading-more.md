# TOOL21: a new filter set `isLoadingMore`

**Found by** an independent model that tested the clients.

**Symptom.** It showed with `keepPreviousData`.

**Cause.** The flag was derived from the status of the requested result, which is also the first page.

**Fix.** It is derived from the requested count.

**Test.** `a list that keeps its previous rows is not loading more`.
