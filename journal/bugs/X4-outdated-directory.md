# X4: a writer with older queries removes a deployed guard

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A primary restarted with its unchanged copy of an older release, or a PostgreSQL source with older queries took over.
It deployed those queries, and a user whom the guard had refused could read the rows.

**Cause.** Any directory that differed from the last deployed one counted as an edit. The source had a second cause: it kept its files
in a row of the system table. A fork could discard that row, and a crash could separate it from the deploy. The next source then
compiled the earlier files.

**What failed.** The application stored the checksums of 1,000 superseded releases, the log servers relayed and stored each writer's checksum, and
clocks ordered a writer's start against a deploy ([N320](N320-unobserved-deploy.md)). Older files that no writer had reported were still deployed: they
look exactly like an edit. File times cannot order releases either, since copies and image builds change them.

**Fix.** A writer deploys its directory only into a log without an application. Any other deploy is a request. The history, the reports and their file are
deleted. A source's files are part of the application, which no fork discards. `livejoin up` records the files that it has deployed in `application.json`, and sends
the request if they differ. Comparing with the log instead would undo a `livejoin deploy` of another directory.

**Tests.** `deploy_the_directory_only_into_an_empty_log` in `primary`, and `deploy_an_edit_at_a_restart_of_up_and_not_of_a_source` among the PostgreSQL tests.

**Cost.** A rolling restart no longer deploys. The stored history of earlier releases is ignored.
