# K14: one lagging view holds its connection

**Found** by a model that read the code. A connection advanced with its slowest view for any length of time, and beyond the
retention its other views got an `expired` reset.

**Cause.** All subscriptions of a connection are at one version.

**Fix.** `953ba5e` added suspension, which the TypeScript client requests by default: a view that is 1.5 s behind leaves the
connection's version, and the others advance. A client that does not request it has been promised one version for all its
results, so its connection has to wait. It is told with `stale`.

**Tests.** `suspend_a_stalled_view_before_the_others_are_stale_and_without_a_fetch` and
`hold_the_whole_connection_of_a_client_without_suspension`.

**Cost.** A suspended result shows an older commit than the others.

**Expected failure** for what remains: `update_a_current_view_beside_a_lagging_one_without_suspension`.
