# TOOL11: a missing `--app` directory prevented a writer's restart

**Found by** an independent model that tested the operator's tools.

**Symptom.** A primary did not restart, although the log had the application. A source had the same mistake.

**Cause.** Both read the directory before they knew the log.

**Fix.** They keep the error, and report it only if the log needs the directory.

**Tests.** `read_the_application_directory_only_for_an_empty_log`.

**Cost.** With an empty log and a wrong directory, the writer stays unready with that error, instead of exiting.
