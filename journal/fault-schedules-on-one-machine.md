# The fault schedules on one machine

The schedules had run only on virtual machines, with an injector outside the repository. `scripts/run_fault_schedule.py` now runs them
[in network namespaces](../docs/internals/history-check.md#on-one-machine), with the strict check and whole resets.

## Runs

Up to four runs shared 6 cores with compilers and tests. The load average was 63 to 154 on 32 cores, and a sleeping thread woke at most 47 ms late.
The commit is that of the service. All verdicts are from the final checker. No run had a wrong result, a lost commit or a forbidden reset.

| Schedule | Commit | Slowest delivery on healthy nodes | Verdict |
| --- | --- | ---: | --- |
| `fixed`, without `shift-clocks` | `91cb728` | 1.18 s | **Failed:** five late resumes, which is [N200](bugs/N200-gateways-of-a-lost-machine.md) |
| `fixed`, with the client's new order of gateways | `b793722` | 1.12 s | Passed |
| `random` | `91cb728` | 1.09 s | Passed |
| `log-faults` | `91cb728` | 0.59 s | Passed |
| `restored-disks` | `91cb728` | 0.62 s | Passed |
| Two `shift-clocks`, whose jumps the nodes' logs show | `b793722` | 0.08 s | Passed |
| Two runs of 18 random faults, each of one engine machine, and often also one log server and one primary | `2f99f49` | 1.18 s | Passed |
| `peak-faults` at `--scale 0.02` | `b793722` | 2.36 s | **Failed:** one second of the benchmark |
| The same, without another run on its cores | `2f99f49` | 1.31 s | Passed |
| Eight isolations of an engine machine at `--scale 0.01`, with `--fork-interval 500ms` | `b24e6ef` | 1.31 s | Passed |

[K4](bugs/K4-whole-resets.md) and [K5](bugs/K5-full-gateways.md) have the runs with slow links and full gateways. Earlier versions of the checker reported
[two kinds of false violation](bugs/F2-recorder-left-gateways-early.md) in the runs of `fixed`.

**The delivery of 2.36 s.** A rewind with whole resets came 0.26 s after the isolation of an engine machine, at a load average of 128, while another run
and a build used the same cores. The repetition had its rewind 0.4 s after the isolation, and the last run was aimed at that coincidence. Neither missed the limit. So
a lack of CPU time is the likely cause, but it is not proven: those runs also had newer commits. A takeover alone uses about 1.1 s of the 2 s.

## What cannot be injected here

- A jump of a machine's own clock: namespaces share it. libfaketime shifts the wall clock of the nodes' processes instead.
- The loss of an engine's unsynced writes: only log servers have volumes. Theirs are ext4 on loop devices, stopped without a flush.
- A power loss of the kernel. The machine is cut off, but its closed sockets can still send their FIN once it is back.
- A slow device. The volumes were in memory, and the disk limits throttle the server's process and not the file system's journal thread.
- The scale, and the delay of a real network. These runs say nothing about the times at peak.
