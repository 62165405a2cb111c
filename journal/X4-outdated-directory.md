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

**Files that no active writer has seen** still counted as an edit. A tester suspected, and a test confirmed, that a standby's never-deployed
directory undid a later deploy once that standby restarted. Each writer now reports its directory's checksum, the log servers relay it, and
every deploy supersedes all reported ones. Files that no writer has ever loaded cannot be told from an edit. So no directory may remove the
guard of a deployed query, as none may drop a table. That takes `livejoin deploy`.

**What remains, and is given up.** Starting a writer with such files still deploys their other differences, such as a weaker guard or a further query.
No fix is possible. In one run, an operator edits the files and restarts a writer, which must deploy them. In another, a copy or an image build puts an older, never reported release with
the same bytes there. The writer's files, their times and the log are equal in both runs, so any rule that refuses the second also refuses the documented edit.

The same holds for a writer that is [cut off from its start](N320-unobserved-deploy.md) and has a wrong clock. No message orders its start and the deploy. Once the nodes that saw the
deploy have restarted, no monotonic clock does either. With its clock ahead, the writer then sees exactly what it sees if it started after the deploy, with an edit.

**Rejected.** File times cannot order releases: copies, image builds and clock offsets change them in both directions. Relaying the age of the last deploy
would cover a wrong clock only while the deploying writer runs, and a delayed message would make a writer with a correct clock ignore an edit.

**Tests.** `deploys::keep_a_deploy_when_a_primary_restarts_with_a_superseded_directory`,
`keep_a_deploy_when_a_standby_restarts_with_its_never_deployed_directory`, `remove_a_guard_only_through_the_api` and
`keep_a_deploy_that_makes_a_refused_directory_valid` in `crates/primary`; `deploy_history` among the PostgreSQL tests.

**Cost.** Other rollbacks, and the removal of a guard, need `livejoin deploy`. The stored application grows by up to 21 kB, and for a source by its files. The checksum
that `76a3214` stored is read as before.
