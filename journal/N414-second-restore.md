# N414: a second restore confirms a lost commit

**Found** by an independent model that tested the PostgreSQL source.
An older disk was restored, and then a newer one of the original server. A commit from between the two was confirmed.

**Cause.** The restored slot's position counted as surviving, although it was from the discarded WAL.

**Fix.** A slot at or below the end of an earlier loss proves only the commits before that loss.

**Test.** `report_a_commit_between_two_restores_as_rewound`.

**Cost.** If the slot is from the log's own history after all, surviving commits are `rewound` too.
