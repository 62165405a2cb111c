# X4: a writer with older queries removes a deployed guard

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A primary restarted with its unchanged copy of an older release, or a PostgreSQL source with older queries took over.
It deployed those queries, and a user whom the guard had refused could read the rows.

**Cause.** Any directory that differed from the last deployed one counted as an edit. The source had a second cause: it kept its files
in a row of the system table. A fork could discard that row, and a crash could separate it from the deploy. The next source then
compiled the earlier files.

**Fix.** The application stores the checksums of the 1,000 newest superseded releases, and a source's files. It changes in one record,
and no fork discards it. A directory with a superseded checksum is an edit only for the writer whose own directory held the application
in use, since that proves that the directory changed afterwards. So reverting an edit under `livejoin up` still works. A deploy through
the API also supersedes the active writer's directory, which matters if that was refused until then.

**Rejected.** File times cannot order releases: copies, image builds and clock offsets change them in both directions. So files that
no active writer has ever seen count as an edit when a writer starts with them.

**Tests.** `deploys::keep_a_deploy_when_a_primary_restarts_with_a_superseded_directory` and
`keep_a_deploy_that_makes_a_refused_directory_valid` in `crates/primary`; `deploy_history` among the PostgreSQL tests.

**Cost.** Other rollbacks need `livejoin deploy`. The stored application grows by up to 21 kB, and for a source by its files. The checksum
that `76a3214` stored is read as before.
