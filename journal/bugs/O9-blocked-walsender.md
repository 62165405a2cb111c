# O9: a takeover under load takes 6.5 s

**Found** by an independent model that tested the PostgreSQL source. The standby of a paused source got the slot only with its
second session.

**Cause.** A backend whose socket is full blocks on the message of its own termination.

**Fix.** The source repeats the signal every 200 ms, while that backend holds a slot.

**Test.** `take_the_slot_from_a_backend_whose_socket_is_full_at_the_first_attempt`.

**Cost and limits.** None.
