# A22: a reconnect without rows went back in time

**Found by** the project's own documents, and shown by an independent model that tested the suspected bugs.

**Symptom.** After `waitForVersion` had resolved, the client reconnected and got a `live` result without that commit.

**Cause.** Only a resume token told a gateway what the client had seen, and a client without rows has none.

**Fix.** The client keeps its highest version with the log's tag, and sends both in `describe`. A gateway of the same log answers no
`subscribe` below it. The tag is needed because a version of another log may never be reached: a `sync` before the first `subscribe`,
the first idea, would have left a tab loading for ever after a developer deleted the state directory. The bug's script already passed
before this fix, but only because its engine is over 2 s behind, which makes the result `stale`. A shorter lag still showed the bug.

**Test.** `send_no_first_result_below_the_version_of_the_previous_connection` in the gateway, and "a client without rows continues
from its previous version" in the client.

**Cost.** One more message in each direction per connection, and no round trip.
