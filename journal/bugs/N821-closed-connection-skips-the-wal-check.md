# N821: a closed connection skips the check of the WAL above the anchor

**Found** by an independent model that tested the fixes of the PostgreSQL source.
After a restore as in [N702](N702-lost-commit-above-the-anchor.md), the connection that read the WAL was closed once. The source resumed,
and the lost commit was confirmed.

**Cause.** Every error of that read was taken for a server that refuses physical replication.

**Fix.** A read whose connection is closed is repeated twice, also in the proof for a reload. After a third closed connection, or one
timeout, the source reloads.

**Tests.** `report_a_lost_commit_above_the_anchor_as_rewound_if_one_connection_is_closed`,
`report_a_lost_commit_above_the_anchor_as_rewound_if_every_connection_is_closed`. Without the fix they failed in 8 of 12 runs, since a
marker after the disk copy hides the bug.

**Cost.** If a proxy starts to close or ignore physical replication, the next restart of PostgreSQL usually causes a reload, and waits for
earlier commits get `rewound` ([N400](N400-surviving-commit-is-rewound.md)). One that always does so causes none: see N702.
