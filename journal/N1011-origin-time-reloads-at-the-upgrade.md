# N1011: an origin's time causes a reload at the upgrade

**Found by** an independent model that tested the fix of [N952](N952-restore-during-the-upgrade.md), which caused it.

**Symptom.** The server refused physical replication. Its last published commit had an origin's time from before the server's start, and unpublished WAL followed.
The upgrade from `76a3214` reloaded without any restart, and earlier versions got `rewound`.

**Cause.** `needs_check_above_anchor` takes the anchor's time for a local one.

**Open.** No fix was tried. The fix of N952 stays, since that bug confirmed a lost commit.

**Test.** The expected failure `check_no_wal_above_an_anchor_with_an_old_origin_time` in `crates/postgres`.
