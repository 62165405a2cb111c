# N414: a second restore confirms a lost commit

**Found** by an independent model that tested the PostgreSQL source.
An older disk was restored, and then a newer one of the original server. A commit from between the two was confirmed.

**Cause.** The restored slot's position counted as surviving, although it was from the discarded WAL.

**Failed attempts.** A slot at or below the end of an earlier loss was taken to prove only the commits before that loss. That fixed the case, but such a slot
can also be from the log's own history, and 6 of 200 simulation seeds reported surviving versions as `rewound`. Moving the fork to the same limit still failed
there, probably because no fork goes below the last snapshot.

The next fix read the WAL, and told servers apart by their start times. A restored memory image that also restarted was then taken for the run that the log had followed.

**Fix.** Neither a slot nor the WAL after a commit proves anything. A version survives only through [a commit record that the server has](../commit-identity.md).

**Tests.** `report_a_commit_between_two_restores_as_rewound`, its variant without physical replication, and
`confirm_a_commit_between_two_restores_if_the_second_disk_has_it`. An earlier test missed the bug on PostgreSQL 15, whose shutdown does not save the slot's position.
No test restores a memory image.

**Cost.** Such a reload first opens one connection per compared commit, at most 129.
