# L4: a slot that changes during a snapshot skips commits

**Found** by an independent model that tested the PostgreSQL source.
A cleanup job advanced the inactive slot during the copy, or a paused former source created it anew. The commits in between never arrived.

**Cause.** PostgreSQL silently starts a stream at the slot's position if that is above the requested one, and a new slot has no anchor to replay.

**Fix.** `953ba5e` already had it: `follow_stream` compares the slot with the snapshot's LSN after `START_REPLICATION`, when no one else can
change it, and reloads if they differ. A crash before the first commit leaves no anchor, which reloads too. Fencing the statements by the
epoch is impossible, since a pause can follow any check.

**Test.** `reload_after_the_slot_was_advanced_or_replaced_during_the_snapshot` is new, and fails on `76a3214`.

**Cost.** One query per reload. A paused source can still cost its successor one snapshot.
