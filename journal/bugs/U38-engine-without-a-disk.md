# U38, U19: what an engine's memory budget still does not cover

**Found by** a model that read the documents.

**Symptom.** With `--in-memory`, an engine exceeds its budget, and can be killed. So can one with a budget below 256 MiB, with fragmentation above 30%, or while the parts of one large
transaction arrive. A resume whose past result alone takes a quarter of a full pool is reset as `expired` (U19).

**Cause.** [Admission](../memory-admission.md) refuses views. Rows without a disk and arriving parts cannot be refused, and the pool counts allocated bytes, not resident ones.

**State.** Open. Many small views and budgets from 256 MiB are fixed, and other resumes are refused with `unavailable` instead of reset.

**Test.** The expected failures `keep_an_engine_without_a_disk_within_its_budget` and, for U19, `keep_the_token_of_a_resume_whose_past_result_fills_the_pool`. The other cases have none.
