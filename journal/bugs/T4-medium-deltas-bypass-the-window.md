# T4: deltas below 256 KiB delay other tenants without a bound

**Found by** an independent model that tested the core.

**Symptom.** Three tenants' deltas of 220 kB exceeded a gateway's link of 50 Mbit/s. A fourth tenant's commits took 5.7 to 6.9 s, and it was told that the log was the
cause. With deltas of 400 kB, they took 0.2 s.

**Cause.** `Gateways::add_change` withholds, merges and paces a delta only if it alone exceeds `slice_bytes_max`. Smaller ones bypass the send window, and queue in the
socket in front of all other events.

**Fix.** Deltas above 2 KiB bypass the window only within an allowance of unacknowledged bytes: the window's size, and at least 128 KiB. A `Ping` per 32 KiB acknowledges
them. Beyond it, a delta is withheld like a large one. The allowance is separate from the window, so results neither delay such deltas nor starve behind them.

**Result.** In the simulation, the fourth tenant's slowest commit takes 0.3 to 0.4 s beside deltas of 150 to 250 kB.

**Test.** `deliver_in_time_beside_medium_deltas_that_exceed_the_link` in `crates/simulation`.

**Cost.** A burst of over 128 KiB of such deltas takes the round trips of slow start. Beside a large transfer, a delta above the allowance shares the link instead of overtaking.

**What remains.** Deltas below 2 KiB are still not paced. Beside 225 kB of them per commit, the fourth tenant waits 5.6 s: the expected failure `deliver_in_time_beside_small_deltas_that_exceed_the_link`.
