# A16: an unannounced restore of several disks reuses versions

It was a documented limit, and an independent model showed it.

**Symptom.** All nodes stop, and two or all log directories go back to older copies. Commits were lost without a sign, their versions were
acknowledged again, and `sync` confirmed them.

**Cause.** The nodes start from exactly the bytes of an ordinary restart at the time of the copy, and that must not fork. So no fix can
detect the restore or recover the commits. It can only make new versions differ from the lost ones.

**Fix.**

1. A voter that recovers together with another one, or has no peers, raises `VoterRegistry::restart_number`. Both other voters
   store it before that voter joins, so every leader that counts the voter knows it.
2. The leader ends any writer epoch with a lower restart number, which is the epoch's high bits. That also fences a primary which
   was paused while the lost records replaced it.
3. A primary whose epoch has another restart number than the application deploys the same application at the Unix time in microseconds,
   with the skipped range. It does so before its next position, or once a reader awaits a later version. An idle log keeps its version.
4. Gateways answer `rewound` in a gap, and engines resume from the version before it. The TypeScript client
   confirmed a passed version without asking, so gateways send it the gaps. A connection at a lost version moves to the end of the gap, so
   that no `subscribed` names that version with other rows.
5. Every fork takes at least the restart number as its timeline. With `timeline + 1`, a rewind of the restored log reused the versions of a lost rewind.
   A failover whose intent was stored before the restart stores it again, with the same position.

**Why it is safe.** Raft's rules, terms and entries are unchanged. The registry only grows, and ending an epoch is what any failover does.
The gap is an ordinary deploy record, and positions were always allowed to be sparse. Gateways adopt a deploy before any result at or above it.
A gap has no version of its own history, so no surviving commit gets `rewound`, whatever the clock.

**Failed and rejected attempts.** A first prototype only skipped the positions, so the lost version was below the head and was confirmed.
A gap at every epoch would need no change in the log, but every failover would then move the positions. A gap at activation
would change `/v1/status` without a commit. The engines' directories are no evidence, since they may be restored or absent too.
A `lag` that did not count gaps discarded more positions than a caller had computed by subtraction, as the history checker does.

**What remains.**

- A wait for a lost timeline above the log's is not answered before the next fork.
- By reading the code: a copy of running servers may hold an uncommitted record that the lost history replaced. The restored log
  can commit it below the gap, and then confirms the replacement's version. The same bytes result from an acknowledged record and one old disk,
  where that version must be confirmed. Only a gap at every epoch would tell them apart, which was rejected above. It is open as [A16b](A16b-restored-uncommitted-record.md).
- The TypeScript client of `76a3214` confirms a version that its connection has passed, without a request.

**Tests.** `restored_disks` in the simulation's and the operations tests; `a version in a gap is rejected, ...` in the client's. The random
schedules have the fault `RestoreBackupWhileStopped` and [a stricter check](F3-two-records-with-one-version.md).
`reuse_no_version_of_a_lost_rewind` covers step 5.

Two tests expected the exact timeline of a fork that a reader requests, which is now the restart number, since the lost records may have
timelines that the reader never saw. Two tests of damaged journals assumed that no checkpoint had just replaced the file, and now ensure it.

**Cost.** After a restart of the log, positions and epochs have 16 digits, and the first commit waits for one more record. A `lag` or a
subtraction that reaches a gap discards no earlier commit. A running writer
loses its epoch, so its requests in flight get 503, and a running `livejoin restore` or PostgreSQL snapshot must start again. One field each in the registry
and in `Status`, two in the application, and one client message.
