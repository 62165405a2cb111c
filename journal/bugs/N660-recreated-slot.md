# N660: a slot that is created after a restore confirms lost commits

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
An operator created or advanced the slot on a restored disk, and a lost commit below it was confirmed.

**Cause.** Every slot was taken for a restored one, and its position outweighed the WAL.

**Fix.** On another run of the server, a slot proves nothing. Only the WAL does.

**Test.** `report_a_lost_commit_below_a_slot_that_was_created_after_the_restore_as_rewound`.

**Cost.** Without that WAL, every commit before a restore is `rewound`, as after a failover: see [N400](N400-surviving-commit-is-rewound.md).
