# H7: a standby or log server that missed large rows never catches up

**Found by** an independent model that tested the log.

**Symptom.** After missing 400 rows of 900 kB, a log server stayed unready. A standby reported ready, but could not take over.

**Cause.** A fetch estimated 4 KiB for each part on disk, so one answer held 256 parts of any size. Above the frame limit the link was
closed, and the fetch repeated. A standby's readiness counted the records that it lacked, but not their parts.

**Fix.** The disk job reads one block at a time, and ends a message at 1 MiB of actual parts. It continues once the link has taken that
message. Only the final message has `is_last`, as when a fetch took several steps before, so the protocol is unchanged. A standby is
unready while it lacks a part whose record it has known for 1 s.

**Tests.** `fetches::bound_each_answer_by_the_actual_size_of_its_parts` in `crates/log`, and
`slow_links::report_a_standby_as_unready_while_it_fetches_a_backlog_of_parts` in `crates/primary`.

**Cost.** One disk job per MiB of fetched parts. A standby can be unready while it receives a large transaction.
