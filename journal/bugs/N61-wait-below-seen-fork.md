# N61: waitForVersion confirmed a commit below a fork that the client had seen

**Found by** an independent model that tested the fixes of the gateway and the client.

**Symptom.** After a reconnect to a gateway that had not learned of a rewind, the wait for a discarded commit resolved.

**Cause.** The previous version of `describe` bounded first results, but not the empty update that answers a `sync`. The client hid
such a version from `getVersion` only.

**Fix.** It bounds updates too, so the client needs no check of its own.

**Test.** `answer_no_sync_below_the_version_of_the_previous_connection`.

**Cost.** None.
