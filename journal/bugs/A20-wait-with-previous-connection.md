# A20: `waitForVersion` trusts the previous connection's version

**Found** by an independent model that tested the clients. A rewind discarded a commit while the tab was offline, its resume
ended with `forbidden`, and the wait for that commit resolved.

**Cause.** The wait compared the commit with the last version that the results had shown, which the error had left in place.
The version of a suspended result had the same effect after a rewind had reached the other results.

**Fix.** Only a version that the current connection has delivered confirms a commit. A held result can delay the
confirmation, and never grants it.

**Tests.** `the version of an earlier connection confirms no commit` and `a suspended result does not confirm a commit that
the connection has lost`.

**Cost.** One `sync` after a reconnect on which no result resumes.
