# N136: `fetchRows` lacked a commit that the client had confirmed

**Found by** an independent model that tested the clients.

**Symptom.** With one input 300 ms late, its answer was below `getVersion()`. Without a fault, 2 of 36,603 answers were.

**Cause.** The request did not say what the client had seen. `minimum_version` cannot, since it fails after a rewind and never ends
on another log.

**Fix.** A one-shot query takes `previous`, as `describe` does, and the client sends it.

**Test.** `answer_no_one_shot_query_below_its_previous_version`.

**Cost.** One optional member of the request. A one-shot query of a delayed input waits for it.
