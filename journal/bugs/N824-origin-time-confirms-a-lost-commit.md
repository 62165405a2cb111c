# N824: the time of a replication origin confirms a lost commit

**Found** by an independent model that tested the fixes of the PostgreSQL source.
A replicated commit had a time 60 s ahead. After two restores, a commit between them was lost and confirmed. The fix of
[N700](N700-replicated-commit.md) caused this.

**Cause.** A sampled commit is attributed to a run by its time, which was after the start of the next run. So the WAL of its own run
was taken for that of the next.

**Fix.** A commit with an `Origin` message is not sampled, and neither is a streamed one, which can lack that message. The
source requests a marker, and samples that.

That caused [N847](N847-streamed-commit-is-rewound.md), whose fix samples such commits with their run instead.

**Rejected.** Ending the proof at such a commit would reload after a plain restart, if it is the anchor.

**Tests.** `report_a_lost_commit_as_rewound_after_a_commit_whose_origin_is_ahead`, and for N700
`confirm_a_commit_with_an_origin_after_a_switchover`.

**Limits.** Stored samples are not examined again. PostgreSQL sends no `Origin` message if it cannot find the origin's name: see
[N910](N910-origin-time-without-an-origin-message.md).
