# O17: a revocation within one record is missed

**Found** by an independent model that recorded histories. Two pipelined transactions deleted a member's row and inserted it
again, and the subscription continued. Nothing leaked.

**Cause.** A plan processed a record as a whole, and the two commits cancelled out in the guard's result.

**Fix.** The plan of a guard feeds a record one commit at a time, and skips the commits that touch no key that it watches.
Between two commits it adds up each view's row count, and reports one that is 0. The gateway then ends the active
subscriptions of that guard at the record's version. Results and versions are unchanged.

A client that did not read also missed a revocation, because the gateway dropped its guard's changes. The view stays open meanwhile, so the gateway now
records a denial when it arrives.

**Rejected.** Ending the record in the writer after each change to a table that a guard reads. Guards read busy tables, so
that would have ended group commit.

**Tests.** `report_exactly_the_guards_that_lose_their_rows_within_a_record`, against a dataflow with one record per commit,
`end_a_subscription_whose_access_returns_within_one_record` and `end_a_subscription_whose_access_returns_while_its_client_does_not_read`. The simulation now justifies `forbidden` by any commit, and
not only by the end of a record.

**Cost.** One pass through a guard's operators per relevant commit instead of per record, and one more event on the engine's
link. A revocation can still be missed where a subscription passes several records in one step: offline, in a skip or in a
failover.

**Designs for the rest,** none of which was built. A fix is possible, and would protect no row: the client can get the same result by subscribing again.

| Design | Obstacle |
| --- | --- |
| The gateway keeps the guard open after a disconnect | A client resumes on any gateway |
| An engine's view remembers when it was last empty | The view is dropped with its last subscriber, and the other replica never had it |
| The engine replays the guard per commit from the token's version | Each guarded resume needs a past result, which is read from the log beyond 90 s and refused above 128 MiB. A skip exists to avoid that replay |

**Expected failure** for what remains: `end_a_subscription_whose_access_was_revoked_and_granted_while_offline`.
