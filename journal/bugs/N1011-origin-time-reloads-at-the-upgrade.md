# N1011: an origin's time causes a reload at the upgrade

**Found by** an independent model that tested the fix of [N952](N952-restore-during-the-upgrade.md), which caused it.

**Symptom.** The server refused physical replication. Its last published commit had an origin's time from before the server's start, and unpublished WAL followed.
The upgrade from `76a3214` reloaded without any restart, and earlier versions got `rewound`.

**Cause.** `needs_check_above_anchor` takes the anchor's time for a local one.

**Fix.** That check is [deleted](../commit-identity.md), since no commit above the anchor can be confirmed. A session that replays its anchor reads no WAL.

**Test.** `continue_after_a_restart_without_physical_replication`.
