# F3: the simulation accepted two records with one version

**Found by** an independent model that compared the checks with the promises.

**Symptom.** After a restore of all disks, a result had to be exact for only one of the records with its version, which hid
[A16](A16-restored-disks.md).

**Fix.** `reuse_no_version_after_an_unannounced_restore` requires one record per version. It is an expected failure while A16 is open,
and the random schedules keep their weaker rule until then.
