# N549: each large delta restarted a very large first result

**Found by** an independent model that tested the promises.

**Symptom.** A result of 35 MB as JSON, of which 400 kB changed per second, never arrived at 100 Mbit/s.

**Cause.** The result alone exceeded the 16 MiB of withheld events from which a large delta closes its view on the link. That discarded the half-sent result.

**Fix.** Answers that are being sent do not count toward that limit, and their own views have the limit of small deltas, 256 MiB.

**Test.** `close_no_view_because_of_a_large_answer` in `crates/engine`.

**Cost.** During such an answer, a link can withhold 256 MiB of large deltas.
