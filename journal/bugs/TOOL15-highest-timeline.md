# TOOL15: a rewind on the highest timeline aborted the primaries

**Found by** an independent model that tested the operator's tools.

**Symptom.** After `restore --timeline 4294967295`, a rewind aborted both.

**Cause.** The next timeline overflowed.

**Fix.** A restore refuses a timeline above 4,200,000,000, and a primary refuses a fork on the highest one.

**Tests.** `refuse_a_timeline_that_leaves_none_for_rewinds`.
