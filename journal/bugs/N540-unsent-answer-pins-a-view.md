# N540: a tab that did not read kept a shared view on a lagging engine

**Found by** an independent model that tested the promises.

**Symptom.** A view had left a slow link. When its new link became slow too, it stayed there, and its other tabs waited 16 to 19 s.

**Cause.** Since [N361](N361-result-alternates-between-replicas.md), such a view did not move while any of its cursors had an unsent answer. That had no
end if the client did not read, or waited for another view.

**Fix.** An unsent answer no longer holds a view on a link that began to lag over 3 s after the move, or on a draining engine. The answers of a client that
does not read are also [dropped](N544-merges-for-blocked-tabs.md).

**Test.** `move_a_shared_view_from_a_lagging_engine_although_a_client_does_not_take_its_answer`.

**Cost and limit.** An unsent answer can be transferred again. If the second link lags within those 3 s, the view stays until it recovers or the answer is sent.
