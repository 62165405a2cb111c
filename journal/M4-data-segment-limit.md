# M4: an engine exits under a data segment limit of 1 GiB (open)

**Found by** a stress case that loads 1 GB of rows while `prlimit` sets `RLIMIT_DATA` of each running engine to 1 GiB.

**Symptom.** Engines abort on small allocations with under 200 MiB resident, one to three times per run.

**Cause.** Not the rows. mimalloc reserves a writable arena of 1 GiB at the start, so the process is beyond the limit as soon as that is
set, and its next mapping fails. With `MIMALLOC_ARENA_RESERVE=128M`, three runs had no exit, and the engines peaked at 442 MiB.

**State.** The default is unchanged: smaller arenas affect every role, and their cost is not measured. The default memory budget also
ignores `RLIMIT_DATA`. A container's limit counts only resident memory, so it does not have this problem. No test shows the exit.
