# F3: the simulation accepted two records with one version

**Found by** an independent model that compared the checks with the promises.

**Symptom.** After a restore of all disks, a result had to be exact for only one of the records with its version, which hid
[A16](A16-restored-disks.md).

**Fix.** `History::check_version_is_new` fails any seed in which two records issue one version, and an answer must not confirm a lost
`minimum_version`. The old rule stays only for the LSNs of PostgreSQL, which assigns them itself.

**`check_rewound`.** A review found it weaker than at `76a3214`. It accepted any version of a skipped timeline, and any version above
the last commit before any reload of PostgreSQL. Without a restore or promotion it is now the rule of `76a3214` again. A restore of the log
justifies `rewound` only for a version that it lost, and a reload only if the server's WAL was replaced after that version.
Requiring a lost commit there failed 3 of 200 seeds, on versions that a source issues above the switch point while it reloads.

**Tests.** The random schedules, and `refuse_rewound_for_a_skipped_timeline_without_a_restore`.

The exception for a rewind after the restore went with [A16](A16-restored-disks.md)'s fifth step: `refuse_a_record_that_issues_a_lost_version_after_a_rewind`.
