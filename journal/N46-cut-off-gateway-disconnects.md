# N46: a healthy gateway closes its connections during other nodes' faults

**Open. No fix was attempted.**

**Found by** the checker of random histories, in two of six runs. An independent model that checked a recorded history saw it too.

**Symptom.** A gateway without a fault of its own closed its connections with 1012. No result was wrong. `76a3214` kept them open.

**Cause,** from the code and not traced in these runs. A gateway counts as [cut off](../docs/protocol.md#errors) if no engine follows the
log and some engine does not answer. An engine's failure during an outage of the log looks the same.

**Test.** None yet.
