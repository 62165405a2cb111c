# H15: a `subscribe` on a busy connection is never answered

**Found** by an independent model that tested the engines. With one engine 200 ms behind another, a new subscription got no
first result for as long as another view of its connection kept changing.

**Cause.** A new subscription joins at the connection's version. The connection waited for it for 100 ms in each second,
which was never enough.

**Fix.** Each wait is four times as long as the one before while the new view's frontier moves, and 100 ms again if it does
not. Some wait therefore exceeds any constant lag. For a client that accepts suspension the waits end at 1.5 s, and the entry
is then suspended, as it would be after joining.

**Rejected.** A longer fixed wait: it moves the threshold, and a stalled input would cost it every time.

**Tests.** `answer_a_subscribe_whose_view_has_a_constant_lag`, from 200 ms to 3 s.

**Cost.** The connection's other views pause for up to the lag of the new one, which they share once it has joined.
