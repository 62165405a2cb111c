# T3801: an earlier host of the URL can still block the source (open)

**Found by** an independent model that tested the fix of [T3701](T3701-refused-host-precedes-the-followed-one.md).

**Symptom.** The URL lists two writable servers, and the source follows the second. If the first has `wal_level = replica`, results stay `stale` after the next reconnect, although the followed host is healthy. The error names no host.
If the first has logical decoding but no slot, a standby source reports that it could not take over, and a takeover takes 6 to 7 s instead of 1.5.

**Cause.** Only `check_reload_host` lowers a host's rank, and `check_server` fails before it. The ranks are also per process, and a standby's check never sets them.

**State.** Open. No fix was attempted. Stopping the first host, or removing it from the URL, ends it.

**Test.** The expected failure `return_to_the_followed_host_although_one_without_logical_decoding_precedes_it` shows the first case.
