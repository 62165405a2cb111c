# F6: no regular run had whole resets or an unsynced restored disk

**Found by** a review of [the promise check](../promise-check.md), failures 3, 8 and 10.

**Symptom.** The benchmark's default became differences while whole resets missed the 2 s limit. The schedule that had failed with an unsynced
copy of a disk was changed to sync it.

**Cause.** The checks were adapted to the failures.

**Fix.** `scripts/run_fault_schedule.py` passes `--whole-resets` by default. The benchmark's own default stays, as that of the TypeScript client.
The schedule `restored-disks.txt` loses power 1 to 2 s after a start on unsynced files, and twice restores a copy that a power loss has emptied.

**Test.** [That schedule passed](../fault-schedules-on-one-machine.md). Both emptied copies were logged as a corrupt checkpoint, and rebuilt
within 2 s. It takes 4 minutes and has time limits, so CI does not run it. [K4](K4-whole-resets.md) has an expected failure.

**Cost.** None in the service.
