# N723: a gateway far from its engines never left a replaced log

**Found by** an independent model that tested the fix of [N653](N653-distant-gateway-never-starts.md).

**Symptom.** A gateway was near its log servers and 300 ms from its engines. 60 s after the log was replaced, its tab still held the old rows.

**Cause.** A refused context requested one check of the log servers, which expired after 1.5 s. The next context takes five round trips, so it always found that check expired.

**Fix.** For 6 s after a context of another log, the check is repeated every 300 ms.

**Rejected.** A longer validity: an outdated check could then approve a log that has been replaced since.

**Test.** `keep_a_check_valid_until_the_next_context_of_a_distant_engine` in `crates/gateway`.

**Cost.** Up to 20 more checks per gateway after a replacement of the log.
