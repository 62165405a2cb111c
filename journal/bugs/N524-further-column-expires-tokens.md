# N524: a further column made recent tokens expire

**Found by** an independent model that tested deploys.

**Symptom.** A tab was offline for 13 s, while a deploy read a further column of an input of 195 MB. Its unchanged query got an `expired` reset.

**Cause.** The replacement of the input ([O1](O1-reload-after-a-deploy.md)) discarded its history and its bases, so the resume had to load all rows from the log.

**Fix.** The store retires the bases of an input whose columns change, and keeps them for its retention. A read of past results uses a base that has
the columns of its plans. If that is not all columns of the application, it takes no later requests.

**Before the redesign.** Retired bases are not in the manifest, so a restart loses them. `--in-memory` has none.

**Tests.** `resume_above_resume_bytes_max_across_the_load_of_a_further_column` in `crates/simulation`, and `keep_a_retired_base_with_its_columns_for_the_retention`
in `crates/store`. Expected to fail: `resume_above_resume_bytes_max_across_a_further_column_and_a_restart`.

**Cost.** Both copies of the input stay on disk for 5.5 minutes. A full disk drops the retired one at once.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
