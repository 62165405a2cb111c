# TIME1: each resume token of an open view gets its own evaluation

**Found by** an independent model that tested the limits under load.

**Symptom.** 400 tabs shared one count over 1M rows, lost their connections within 6 s, and returned 15 s later. Their resumes took 68 to 120 s, against 1 s without
tokens.

**Cause.** `merge_recent_deltas` gave up once the deltas since a token exceed 16 KiB, although their merge has four rows. Each token then got an evaluation of the whole
view at its version.

**Fix.** The limit applies to the merge, and not to its input. Each attempt of a resume merges one run of 16 KiB of deltas, and stores the result in the ring buffer, where
the other resumes of the view find it. A merge per token in slices was rejected by reasoning: its work grows with tokens times deltas.

**What remains.** Tokens from before the view was opened, or whose deltas have left the ring buffer, still get one evaluation each.
The expected failure is `share_the_work_of_many_resumes_of_a_closed_view`.

**Test.** `share_the_work_of_many_resumes_of_an_open_view` in `crates/simulation`.

The case above now takes 0.8 s (one run, on a shared machine).
