# The fault schedules on one machine

The schedules had run only on virtual machines, with an injector outside the repository. `scripts/run_fault_schedule.py` now runs them
[in network namespaces](../docs/history-check.md#on-one-machine), with the strict check and whole resets.
