# N175: `current` preceded the rows

**Found by** an independent model that recorded histories.

**Symptom.** After a reload, a tab showed rows of 11 s ago as current for up to 2 s.

**Cause.** The deploy detached the cursors of a stale connection, and the lag of a detached cursor counts from its detachment.

**Fix.** A stale connection stays stale while one of its cursors is detached.

**Test.** `stay_stale_until_a_refetched_view_is_answered`.

**Cost.** None.
