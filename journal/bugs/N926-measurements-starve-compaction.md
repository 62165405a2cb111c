# N926: a log server that kept measuring a stream never compacted it

**Found by** an independent model that tested the fix of [N811](N811-row-scan-stops-commits.md), as a lead. An in-process test confirmed it.

**Symptom.** One server had less free space than its peers, and one row was overwritten continuously. That server's disk filled, although the retained changes took about a third of it.

**Cause.** A due measurement preceded all merges and relocations. If the stream grew by a sixteenth during the scan, the next one was due at once. Commits did not wait, since the peers had space.

**Fix.** After a measurement, due merges and relocations may run as many jobs as it took. They also keep that turn while they wait for a probe of the free space, or for the removal of files.

**Why it is safe.** Only the order of existing jobs changes. While a measurement waits, the reserve counts all unmeasured bytes as rows, as it does during one.

**Test.** `compact_a_stream_that_grows_faster_than_one_server_measures_it` in `crates/primary`.

**Cost.** Commits that wait for a measurement can also wait for the rewrites before it.

**Superseded** by [merges that free their input](../incremental-merges.md). There are no measurements any longer. The test is unchanged.
