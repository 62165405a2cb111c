# N157: `status --check` failed after the deploy that it asked for

**Found by** an independent model that tested the operator's tools.

**Symptom.** A primary refused a directory that dropped a column. After `livejoin deploy --drop`, `status --check` still asked for it.

**Cause.** The primary reported the error until it restarted.

**Fix.** It reports the error only while no later deploy has superseded the directory. That also covers a deploy through another primary.

**Test.** `clear_the_directory_error_after_the_deploy_that_it_names`.

**Cost.** None.

**Replaced** by [X4](X4-outdated-directory.md): a writer deploys its directory only into an empty log.
