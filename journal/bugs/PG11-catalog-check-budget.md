# PG11: the checks of a large catalog exceeded their budget

**Found by** an independent model that tested the source under faults.

**Symptom.** With 2,000 partitions, the catalog checks took 0.4 of a core instead of 0.1.

**Cause.** The delay after a check was at most 100 ms, so that one slow check could not stall the stream. That also capped the delay after checks that are always slow.

**Fix.** The cap follows the fastest of the last four checks, up to [0.7 s with the check](T801-large-catalog-is-stale.md). While a copy or a large transaction advances by one step per batch, it stays at 100 ms.

**Tests.** `delay_only_the_checks_that_exceed_the_budget` and `delay_briefly_after_a_single_slow_check`.

**Cost.** With such a catalog, a commit waits up to 0.7 s instead of 0.1 s. A check of over 70 ms still exceeds the budget, since the promised delivery within 2 s comes first.
The expected failure is `keep_the_budget_with_checks_of_200_ms`.
