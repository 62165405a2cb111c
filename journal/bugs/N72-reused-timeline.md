# N72: a restore onto a used timeline number confirms a lost commit

**Found by** an independent model that tested the fix of [A17](A17-restore-lowers-versions.md).

**Symptom.** After `restore --timeline 2`, a query for a commit on timeline 2 of the lost log got 200 without its row, instead of `rewound`.

**Cause.** The restored log forked above the lost timelines, but its history kept its own timeline 2, which made that commit seem to survive.

**First attempt.** A gateway that changed logs recorded the timelines that the new log had not inherited. A gateway that restarted knew
none, and one that kept them refused surviving commits ([N152](N152-second-restore.md)). That code is removed.

**Fix.** The restore writes its application after a [gap in positions](A16-restored-disks.md), at the Unix time in microseconds. The log itself then
tells every gateway that it never issued the lower versions of that timeline. No client sees those, since nothing is served without an application.

**Tests.** `refuse_a_lost_commit_whose_timeline_number_a_restore_reuses` and `refuse_a_lost_commit_of_a_reused_timeline_after_a_gateway_restart`
among the operations tests.

**Cost.** A restored log has positions of 16 digits.
