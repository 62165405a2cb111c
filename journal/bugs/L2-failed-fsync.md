# L2: a restart trusted journal pages whose fsync had failed

**Found by** a review of the code, and shown by an independent model on thinly provisioned ext4 volumes.

**Symptom.** Each log server in turn had one failed fsync, restarted and was ready. After a clean reboot, 21 of 24 acknowledged
commits were gone, and all servers were ready.

**Causes.**

1. Linux marks the pages of a failed write clean and keeps them cached. The restart read the frame as valid and appended after it,
   so the medium had a hole.
2. After the reboot, each server truncated its journal at the hole, deleted the rest, and reported to its peers as if intact.

**Fix.** `953ba5e` fixed the first: a start writes the last frame again. Only that frame can be affected, because a server
exits at its first failed write. The second remained, for any damage on two servers. A server with a damaged journal now
quarantines what it discards, and resets its term. Recovery then treats it like [an empty voter](L9-two-empty-voters.md): one is
rebuilt, and two wait for an operator. Resetting the term is as safe as an empty disk, and the same rule restores it. A data file
with a corrupt list of blocks was deleted before any peer was asked too, and is now quarantined.

**Tests.** `keep_across_a_power_loss_what_a_restart_read_after_a_failed_fsync`, and
`lost_quorum::wait_for_an_operator_when_two_voters_lack_their_journals`.

**Cost.** Two damaged journals at once need an operator, even if the third server has everything.
