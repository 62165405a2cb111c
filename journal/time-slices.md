# The tail and the gateways' time after affinity

**Profile.** At `--scale 0.05` on a shared machine, 54% of a gateway is the kernel's `send` and wake-ups. The rest is flat: the allocator has 4%, and no function of the gateway exceeds 1.4%.
Heartbeats already go out at the last check within their interval. Nothing there gains more than a few percent.

**Time slices.** Most of the tail is waiting for a core. Since Linux 6.12 a thread can ask for a shorter slice, with which it preempts others when it wakes.
`experiments/measure_time_slices.py` alternates the slice of the event loops within one run, and prints each second's latency beside the kernel's writeback.
The runs below show no clear gain, so the nodes keep the default.

**Runs.** Three alternating pairs on 16 cores of an idle 32-core machine, through that script with `--scale 0.4 --history-scale 0 --warmup 8 --duration 24`. The new build had standbys for
over 99.9% of the views, and alternated its slices. No result was wrong. **The targets for cores and the tail are missed, and both are worse than in the release.**

| Figure | `0a24ba4` | `0618553` |
| --- | --- | --- |
| Delivery p99 (ms) | 9.2, 6.0, 6.1 | 27.1, 11.0, 16.1 |
| On popular views | 10.9, 10.2, 12.0 | 42.2, 16.6, 36.1 |
| Arrival to delivery p99 (ms) | 31.0, 32.3, 31.7 | 40.4, 32.5, 36.6 |
| First result p99 (ms) | 14.1, 10.1, 11.8 | 41.2, 19.8, 27.5 |
| Service cores | 5.86, 5.79, 5.89 | 7.53, 7.12, 7.43 |
| Engines | 2.05, 2.01, 2.05 | 3.65, 3.52, 3.64 |
| Gateways | 2.87, 2.94, 2.97 | 2.86, 2.73, 2.86 |
| Median of each second's delivery p99 with the default slice (ms) | | 32, 7.7, 11.5 |
| With 300 µs | | 16, 8.5, 10.5 |

Short slices cut the gateways' wait for a core by a fifth, and raised the engines' by about as much. Writeback never exceeded 4 MiB, so it caused none of this tail. The added
CPU time is all in the engines, so the next step is to make standbys cheaper, and to keep their work behind that of served views.

**The giant team** (`--scale 0.1 --history-scale 0 --tab-share 0.25 --giant-team`, one run each on a shared machine). At `d87c804` its slowest delivery took 47 s, against 4.1 s in the release: both engines
of its partition maintained all its views, and fell behind. Engines now shed the standbys of a lagging partition, after which this run was not repeated.

**Log servers' memory.** With `MIMALLOC_PURGE_DELAY=10000 MIMALLOC_MINIMAL_PURGE_SIZE=2048`, a log server at `--scale 0.1` had 238 MiB instead of 311, and 30,000 page faults instead of 800 (one run each).
That is under 1% of the service's memory at the peak, so [it still never purges](write-path.md).
