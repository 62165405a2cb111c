# N402: a cancelled load continued, and delayed the others

**Found by** seed 300970 of the simulation, on `74f8652`.

**Symptom.** The loads of an engine became slow after it had cancelled others.

**Cause.** A log server discarded a cancelled load only if it was in the link's queue. While one of its disk jobs ran, which is most of the
time on a slow disk, the cancellation was ignored. The whole load was then sent, in turns with those that the reader needed.

**Fix.** The queue marks the running job as cancelled, and discards its output and the rest of its task. A disk error is still handled.

**Test.** `loads::stop_a_load_that_is_cancelled_while_its_job_runs` in `crates/log/tests/directory`.

**Cost and limit.** None. A reader cancels a request only once it needs none of its streams, since a new request would repeat the rows of the others.
