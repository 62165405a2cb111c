# O12: replacing 150 subscriptions left 44 refused

**Found by** an independent model that tested the clients.

**Symptom.** A list changed from 150 queries to 150 others, and 44 kept the error `too_many_subscriptions`.

**Cause.** A subscription outlives its last listener by 1 s, and counted toward the limit of 256 meanwhile.

**Fix.** If new subscriptions would exceed the limit, those without a listener end first.

**Test.** "subscriptions without a listener end early if new ones need their slots".

**Cost.** At the limit, a component that mounts again within 1 s loads its rows again.
