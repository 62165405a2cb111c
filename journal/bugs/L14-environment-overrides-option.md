# L14: `rewind --data-dir` rewinds another cluster

**Found by** an independent model that tested the operator's procedures.

**Symptom.** With `LIVEJOIN_ADMIN_URL` exported, `livejoin rewind --data-dir local` discarded the commits of the remote cluster, and
did not name it.

**Cause.** The argument parser merged the variable into `--url`, which overrides `--data-dir`.

**Fix.** Either option overrides both variables, for `status`, `deploy`, `rewind` and `failover`. The last three print the URL that
they changed.

**Test.** `commands::prefer_an_explicit_data_directory_to_the_urls_of_the_environment` among the operations tests.

**Cost.** To combine remote URLs with the token of a data directory, pass `--url`.
