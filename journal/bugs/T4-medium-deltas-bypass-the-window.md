# T4: deltas below 256 KiB delay other tenants without a bound

**Found by** an independent model that tested the core.

**Symptom.** Three tenants' deltas of 220 kB exceeded a gateway's link of 50 Mbit/s. A fourth tenant's commits took 5.7 to 6.9 s, and it was told that the log was the
cause. With deltas of 400 kB, they took 0.2 s.

**Cause.** `Gateways::add_change` withholds, merges and paces a delta only if it alone exceeds `slice_bytes_max`. Smaller ones bypass the send window, and queue in the
socket in front of all other events.

**State.** Open. No fix has been attempted.

**Test.** The expected failure `deliver_in_time_beside_medium_deltas_that_exceed_the_link` in `crates/simulation`.
