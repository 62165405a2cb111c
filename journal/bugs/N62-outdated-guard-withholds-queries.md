# N62: an outdated guard withholds unguarded queries

**Found** by an independent model that tested the gateway's fixes. With no writer for 30 s, a client without suspension subscribed to a
guarded and an unguarded query in one message. The unguarded one stayed `loading` until the outage ended.

**Cause.** Since the fix of [X6](X6-outdated-guard.md), the guarded entry waits, and one `subscribe` gets one `subscribed`.

**State.** It is a documented cost of that fix. With suspension, or alone, the unguarded query gets `stale` rows.
