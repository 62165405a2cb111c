# N134: a `subscribe` on a saturated link was never answered

**Found by** an independent model that tested the clients.

**Symptom.** One busy view filled a link of 1 Mbit/s. A new query of one row was `loading` after 60 s.

**Cause.** A blocked socket detached all cursors. Once it was writable, the next update blocked it again before the new view had
been fetched.

**Fix.** Unanswered entries stay attached. That alone failed the test: the refetched views were ahead of the new one in every
round. So their update now also waits while the new view catches up.

**Test.** `answer_a_subscribe_while_every_update_blocks_the_socket`.

**Cost.** A blocked connection holds its unanswered first results, within its subject's limit.
