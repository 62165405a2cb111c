# N73: a blocked primary keeps its lease while clients retry

**Found by** an independent model that tested the fix of [H1](H1-long-step-loses-lease.md).

**Symptom.** A primary blocked on a full stderr pipe while 40 clients retried. The standby did not take over for 2 minutes.

**Cause.** The keepalive took the CPU time of the whole process for progress, and the HTTP threads alone exceeded its threshold.

**Fix.** It reads the CPU clock of the state machine's thread. The earlier guess, that a call may wait for worker threads, was wrong:
that thread compresses a batch itself when a worker is late.

**Test.** `sample_only_the_cpu_time_of_the_node_thread` in `crates/runtime`.

**Cost.** Two `unsafe` calls of libc.
