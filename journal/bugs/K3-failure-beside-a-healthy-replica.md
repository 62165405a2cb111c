# K3: one engine fails beside a healthy replica

**Found by** [runs under load](../recovery-under-load.md#a-rewind-while-an-input-lags), in which deliveries waited 2.8 to 10.9 s. Two other runs had a
delivery of 2.1 and 4.2 s with no fault.

**Cause.** The first is the takeover of [C5](C5-takeover-delays-healthy-engines.md), and shares its fix, its tests and its remainder. In one run of
`livejoin bench --scale 0.05 --history-scale 0 --engines 2 --log-servers 4 --duration 25 --fault 10s:kill:engine-1`, with a core per engine, the
slowest delivery took 4.8 s through the failed engine and 0.16 s through the other. That is within the limits of 10 s and 2 s.

The delays without a fault were not reproduced. In over 20 runs for C5, each 3 to 10 s long before its fault, none exceeded 2 s. That is too
short to refute them. A later attempt simulated 48 clusters without a fault for 60 s each, with 16 tabs, rows on disk, and a history so short that merges and
evictions ran all the time. No delivery took over 10 ms. The simulation has no contention for CPU or the disk, so it excludes only a cause in the protocols.
In 120 s of `livejoin bench --scale 0.02 --history-scale 0 --engines 2` on four cores, the slowest of 1.2M deliveries took 0.15 s. Without a trigger or a cause, they have no expected failure.

**Fixed** by [standby views](../standby-views.md#tests). What remains without a standby is C5.
