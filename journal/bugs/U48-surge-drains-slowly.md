# U48: the backlog of a surge takes longer than the surge

**Found by** the [measurements of deferred standbys](../deferred-standbys.md#a-surge-beyond-capacity).

**Symptom.** Results were current 32 s after a surge of 15 s at about three times the engines' capacity.

**Cause.** A backlog drains at about the rate of live commits. A log server also stops pushing parts at a queue of 16 MiB, but sends records up to 48 MiB, so the slowest
engine has to fetch each part by its id.

**State.** Open. Records and parts would have to share one window. That has not been attempted.

**Test.** The expected failure `fetch_no_single_parts_after_a_surge_of_commits` in `crates/simulation`. It shows the fetches, and not the cost of applying the backlog.
