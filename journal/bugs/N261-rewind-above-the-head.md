# N261: after a restart, a rewind above the head succeeded

**Found by** an independent model that tested the fix of [A16](A16-restored-disks.md).

**Symptom.** At `[1, 10]`, a rewind to position 1000 got 200 instead of 409.

**Cause.** The request itself caused the gap, and was then compared with the new head.

**Fix.** A rewind above the head causes no gap, and is refused before any record.

**Test.** `refuse_a_rewind_above_the_head_after_a_restart_of_the_log`.

**Cost.** None.
