# T5: a voter that stopped just after another fell silent could not restart

**Found by** an independent model that tested the core.

**Symptom.** One voter fell silent, and another got SIGTERM 0.3 to 0.5 s later. After its restart, nothing committed until the first returned.

**Cause.** The stopping voter named the first peer with a live link as its witness. A link counts as live until a ping is overdue.

**Fix.** A drain pings all peers, and the witness is one that has responded since. Which peer is the witness does not matter for safety. A stop takes one more tick and
round trip, and no format changes. A witness that fails after its response is [H20](H20-restart-while-a-voter-is-down.md).

**Test.** `commit_after_a_clean_restart_just_after_another_voter_has_fallen_silent` in `crates/log`. The script that showed the bug passes.
