# T2203: an engine without room for a view computed it again every second

**Found by** an independent model that tested the return of tabs to their gateways.

**Symptom.** An engine with 760 MiB served one large view, and lacked room for a second that was routed to it. It then ran 0.4 to 0.6 s per second until the run ended. No tab was delayed.

**Cause.** A view that is not on its route gets a standby there. The engine computed the view up to its memory limit and refused it, and the gateway asked again after 1 s.
The backoff of 60 s after such a refusal did not apply to moves, since a drain must not wait for it.

**Fix.** It applies to a move too, while the view's present engine is healthy, not busy, not draining, and current for that view.

**Test.** `back_off_from_a_route_that_has_no_memory_for_the_standby_of_a_returning_view` in `crates/gateway`. The finder's script no longer showed the symptom even without the fix, in one run: only one of its tabs moved.

**Cost.** After an engine has dropped a standby, the other views of that partition return to it up to 60 s later, and have no standby there meanwhile.
