# The tail and the gateways' time after affinity

**Profile.** At `--scale 0.05` on a shared machine, 54% of a gateway is the kernel's `send` and wake-ups. The rest is flat: the allocator has 4%, and no function of the gateway exceeds 1.4%.
Heartbeats already go out at the last check within their interval. Nothing there gains more than a few percent.

**Time slices.** Most of the tail is waiting for a core. Since Linux 6.12 a thread can ask for a shorter slice, with which it preempts others when it wakes.
`experiments/measure_time_slices.py` alternates the slice of the event loops within one run, and prints each second's latency beside the kernel's writeback.
A run on cores that were also compiling showed no difference.

**Log servers' memory.** With `MIMALLOC_PURGE_DELAY=10000 MIMALLOC_MINIMAL_PURGE_SIZE=2048`, a log server at `--scale 0.1` had 238 MiB instead of 311, and 30,000 page faults instead of 800 (one run each).
That is under 1% of the service's memory at the peak, so [it still never purges](write-path.md).
