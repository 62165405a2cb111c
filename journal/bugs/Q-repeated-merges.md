# A large first result is merged for ever

**Found** by a model that read the gateway while it fixed H15. A client that named its previous version to a gateway that was
behind it got no first result while a large result kept changing.

**Cause.** The answer was placed at the view's frontier. A large merge takes one poll, and by the next poll the frontier had
moved, which needed another merge.

**Fix.** The first frontier at or above the client's version stays the answer's version.

**Tests.** `answer_above_a_previous_version_while_a_large_result_keeps_changing`.

**Cost.** None.
