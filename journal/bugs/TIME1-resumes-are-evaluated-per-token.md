# TIME1: each resume token of an open view gets its own evaluation

**Found by** an independent model that tested the limits under load.

**Symptom.** 400 tabs shared one count over 1M rows, lost their connections within 6 s, and returned 15 s later. Their resumes took 68 to 120 s, against 1 s without
tokens.

**Cause.** `merge_recent_deltas` gives up once the deltas since a token exceed 16 KiB, although their merge has four rows. Each token then gets an evaluation of the whole
view at its version.

**State.** Open. No fix has been attempted. A merge in slices, or one evaluation from which the deltas lead to the other tokens, would bound the work.

**Test.** The expected failure `share_the_work_of_many_resumes_of_an_open_view` in `crates/simulation`. The same tokens resume at once while few deltas follow them.
