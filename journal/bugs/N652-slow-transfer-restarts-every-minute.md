# N652: a transfer of over a minute alternated between the replicas

**Found by** an independent model that tested the promises, after the fix of [N543](N543-pacing-hides-a-slow-link.md), which caused it.

**Symptom.** A result or delta of 12 MB never crossed a gateway's link of 1.4 Mbit/s. Its view moved every 60 s, and each move discarded 10 MB.

**Cause.** A view does not move to a link that was slow in the last minute. The link that it had left was idle, so that period ended during the repeated transfer.

**Fix.** The period is compared with the start of the transfer, instead of the current time. The repeated transfer starts within it, and therefore stays.

**Test.** `keep_a_repeated_transfer_on_its_link_for_over_a_minute` in `crates/gateway`.

**Cost.** Such a transfer also stays on its slow link if the other link has recovered.
