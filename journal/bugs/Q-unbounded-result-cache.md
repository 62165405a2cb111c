# `--cache-results` had no memory limit, and refused its subjects

**Found by** a model that read the code.

**Symptom.** With `--max-unsent-bytes` of 20 MB, a subject got `rate_limited` for its 20th result of 500 kB, although it had read all others.

**Cause.** A cached result of 16 KiB or more counted as unsent for the subject that had fetched it, until its view changed. Smaller ones counted nowhere.

**Fix.** The cache counts its own bytes, and takes no result beyond `--max-buffer-bytes`.

**Tests.** `cache_only_the_results_that_fit_the_buffer_limit` and `release_a_cached_answer_from_its_subject_once_it_is_sent`.

**Cost.** While the cache is full, other views are fetched for each new subscription.
