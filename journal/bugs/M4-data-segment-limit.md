# M4: an engine exits under a data segment limit of 1 GiB

**Found by** a stress case that loads 1 GB of rows while `prlimit` sets `RLIMIT_DATA` of each running engine to 1 GiB.

**Symptom.** Engines aborted on small allocations with under 200 MiB resident, one to six times per run.

**Cause.** Not the rows. mimalloc reserves a writable arena of 1 GiB at the start, so the process is beyond the limit as soon as that is
set, and its next mapping fails. The default memory budget also ignored `RLIMIT_DATA`.

**Fix.** Arenas start at 128 MiB, and mimalloc doubles them after every eighth. The default budget is at most `RLIMIT_DATA`.

**Failed attempt.** Setting the option in the first line of `main`. The standard library has allocated by then, so a constructor sets it.

**Test.** `memory::leave_room_below_a_data_segment_limit_of_one_gibibyte` in `crates/livejoin/tests/applications`. The budget's cap has no test.

**Cost.** More mappings in every role; their time was not measured. The budget is read once, so a limit that is lowered later does not shrink the buffers.
