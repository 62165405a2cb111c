# N890: resumes that needed different bases expired together

**Found by** an independent model that tested resumes across deploys.

**Symptom.** On an input above 128 MiB, one deploy replaced a query by one on another column, and the next added it again. Of 12 tabs that reconnected together,
11 got an `expired` reset. Each token resumed alone.

**Cause.** A read was split only by the number of inputs for which each plan had some base. Each plan had one, but no base had the columns of all, so the read loaded all rows.

**Fix.** A plan joins a read only if, for each input, a base with the columns of all its plans is as new as that of the oldest request alone. The others get their own read.

**Test.** `split_off_the_requests_whose_columns_only_another_base_has` in `crates/engine`.

**Cost.** After deploys that change columns, resumes of one input can take several reads, one after the other.
