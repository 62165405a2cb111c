# A subscription ends with the failure of another version

**Found** by an independent model that tested the engines. It twice saw `query_failed` for a version before a new
subscription's own, and suspected that the error of a discarded commit could reach a slow reader. Both reproduce in the
gateway's state machine.

**Cause.** A view's failure ended every cursor of the view, and was final. `953ba5e` fetches again if the failure is below
the connection's version, but a resume on a new connection has no such version.

**Fix.** A resume also fetches again if the failure is below its token's version. A failure that has not been sent is fetched
again if a rewind or a restore discards its version.

**Tests.** `ignore_a_failure_below_the_version_of_a_connection_or_resume_token` and
`ignore_an_unsent_failure_that_a_rewind_discarded`.

**Cost.** One more fetch in those cases.
