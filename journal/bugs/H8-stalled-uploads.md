# H8: a few stalled uploads block all commits

**Found by** an independent model that tested the log.

**Symptom.** After some chunked requests whose bodies never ended, the primary answered no other request.

**Cause.** A body reserved its declared or largest size before its first byte, from the capacity of all requests, and reading had no
timeout.

**Fix.** The first 256 KiB of a body reserve nothing. Longer incomplete bodies hold at most three quarters of the capacity for small
requests, so complete ones always pass. A body without progress for 8 s gets 503.

**Test.** `commit_beside_stalled_uploads_and_end_them` and `admit_a_complete_request_while_uploads_wait` in `crates/primary`.

**Cost.** Each waiting connection may hold 256 KiB beyond the capacity.
