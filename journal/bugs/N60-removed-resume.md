# N60: a first result was below the previous connection's version

**Found by** an independent model that tested the fixes of the gateway and the client.

**Symptom.** A client resumed one query and subscribed to another in one message, and then unsubscribed from the first. The second
got rows without a confirmed commit.

**Cause.** The fix of A22 dropped a group's minimum version for good if one entry's token enforced it.

**Fix.** The gateway decides at each attempt to answer, from the entries that are still in the group. That covers suspended entries too.

**Test.** `keep_the_previous_version_after_the_entry_with_its_token_is_removed`.

**Cost.** None.
