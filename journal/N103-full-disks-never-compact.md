# N103: full disks never compact once the live rows exceed the reserve

**Open. No fix was attempted, for lack of time.**

**Found by** an independent model that tested the fix of H19.

**Symptom.** Overwrites of 120 MB of rows filled three disks of 400 MiB. No commit succeeded afterwards, although the overwritten rows
had expired. Nothing is lost. In the scaled-down simulation, a server also exits because it cannot append to its journal.

**Cause,** from the code and the logged free space. The reserve is a constant 48 MiB, and every flushed file has blocks of all streams. The
first merge uses most of the reserve and frees no whole file. Then neither the next merge nor a relocation fits.

**A fix needs** jobs that are sized to the free space, and a reserve that grows with the largest stream.

**Test.** `full_disks::continue_when_the_live_rows_on_full_disks_exceed_the_reserve` is the expected failure.
