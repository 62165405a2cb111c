# N414: a second restore confirms a lost commit

**Found** by an independent model that tested the PostgreSQL source.
An older disk was restored, and then a newer one of the original server. A commit from between the two was confirmed.

**Cause.** The restored slot's position counted as surviving, although it was from the discarded WAL.

**Failed attempts.** A slot at or below the end of an earlier loss was taken to prove only the commits before that loss. That fixed the case, but such a slot
can also be from the log's own history, and 6 of 200 simulation seeds reported surviving versions as `rewound`. Moving the fork to the same limit still failed
there, probably because no fork goes below the last snapshot.

**Fix.** A slot proves nothing above the lowest earlier loss, as in the first attempt. The source now also [reads the WAL](N95-failover-after-restore.md)
before a reload on a run that it has not followed, which tells the two histories apart, and took the higher result until [N660](N660-recreated-slot.md). The simulated server got runs and
this proof too. A review of the same mistake found that a reload which was requested or started on one run kept its result on the next. It is now compared again.

**Tests.** `report_a_commit_between_two_restores_as_rewound`, its variant without physical replication, and
`confirm_a_commit_between_two_restores_if_the_second_disk_has_it`. An earlier test missed the bug on PostgreSQL 15, whose shutdown does not save the slot's position.

**Cost and limits.** Such a reload first opens one connection per compared commit, at most 65, and reads up to 1 GiB of WAL. Without that WAL, a
restore reports every earlier commit as `rewound`: see [N400](N400-surviving-commit-is-rewound.md). A restored memory image leaves no record in the WAL. It is
recognized by its start time, which fails if the server also restarts before the source has connected.
