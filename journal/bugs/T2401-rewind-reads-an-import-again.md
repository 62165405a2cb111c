# T2401: a rewind to shortly after an import reads the import again

**Found by** an independent model that tested rewinds. It is open. `540a432` loads the whole input, which takes as long.

**Symptom.** 2M rows were imported into one partition. A rewind then discarded an update from 20 s later, at an age of 100 s, or a second import that had followed at once. Both replicas read the
surviving import again, and a point query was `stale` for 3.3 to 4.5 s.

**Cause.** The engine [returns to a base](TIME3-old-rewind-reloads-input.md) from before the fork, and none lies between the import and the fork. The import's merge starts 45 s after it
leaves the history, and includes the later commits. `Catalog::replace_base` also keeps only the oldest base of each `old_base_interval`, which is 15 s.

**State.** No fix was tried. Ending a merge at an import's last record, and keeping its base regardless of the interval, would cost a further merge and a further copy on disk per import.

**Test.** The expected failure `deliver_in_time_after_a_rewind_to_shortly_after_an_import` in `crates/simulation`. It shows the second cause, since simulated engines merge within 0.5 s.
