# TOOL2: a large transaction disconnected all proxied writers

**Found by** an independent model that tested the operator's tools.

**Symptom.** During a load of 1M rows, HAProxy marked the primary as down.

**Cause.** `/v1/status`, its health check, waited in the queue of transactions.

**Fix.** A status request waits only for the confirmation of the epoch, and returns the committed version.

**Tests.** `answer_a_status_request_during_a_large_commit`.
