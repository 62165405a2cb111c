# N725: each further tab raised the limit on a view's backlog

**Found by** an independent model that tested the gateway, after the fix of [N651](N651-backlog-behind-a-first-result.md), which caused it.

**Symptom.** A view's deltas were twice the capacity of its link, and a further tab subscribed every 6 s. The view did not skip, and its lag grew to 121 s in 220 s.

**Cause.** Every answer that left a view's queue exempted the whole queue from the limit of 16 MiB, even a small answer that had caused none of it.

**Fix.** An answer exempts only the bytes that were queued while it was the first event, and only if it was sent in chunks.

**Test.** `close_a_view_whose_backlog_grows_between_small_answers` in `crates/engine`.

**Cost.** Deltas that are queued while an answer still waits behind other events of its view count toward the limit.
