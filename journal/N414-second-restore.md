# N414: a second restore confirms a lost commit (open)

**Found** by an independent model that tested the PostgreSQL source.
An older disk was restored, and then a newer one of the original server. A commit from between the two was confirmed.

**Cause.** The restored slot's position counted as surviving, although it was from the discarded WAL.

**Failed attempts.** A slot at or below the end of an earlier loss was taken to prove only the commits before that loss. That fixed the case, but such a slot
can also be from the log's own history, and 6 of 200 simulation seeds reported surviving versions as `rewound`. Moving the fork to the same limit still failed
there, probably because no fork goes below the last snapshot. Reading the WAL, as after a failover, could tell the two histories apart, and was not tried.

**Test.** None. A test with copies of a stopped server showed the bug on PostgreSQL 18, but not on 15.
