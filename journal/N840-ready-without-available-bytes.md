# N840: a rolling restart under fast overwrites stops commits

**Found by** an independent model that tested the fix of N811.

**Symptom.** One stream took 43% of the disks, and another was overwritten at 10 MB/s with a retention of 5 s. In 5 of 6 rolling restarts, commits
stopped for 7 to 17 s.

**Cause.** A server becomes ready when its startup scan ends, even without available bytes. A second scan then delays its compaction.

**Fix.** None was attempted. In two runs, one server also stayed at 70 MB free while its peers had at least 250 MB, which was not examined.

**Test.** It has no expected failure of its own. That of N811 shows commits that wait for a scan.
