# A16: an unannounced restore of several disks reuses versions

**Open.** It was a documented limit, and an independent model showed it.

**Symptom.** All nodes stop, and two or all log directories go back to older copies. Commits are lost without a sign, their versions are
acknowledged again, and `sync` confirms them.

**Cause.** The nodes start from exactly the bytes of an ordinary restart at the time of the copy, and that must not fork. So no fix can
detect the restore. It can only make new versions differ from the lost ones, with a clock or with randomness.

**Attempt: a gap in positions.** A prototype made a restarted primary continue at the wall clock's microsecond. No version was then
acknowledged twice, but both reproductions still failed: the lost version is below the new head, so `sync` and `minimum_version` confirm
it. To answer `rewound`, every gap would have to be a record, and reach gateways and backups as forks do. That part was not built, and
nothing shows it to be impossible. These costs and limits would remain:

- Every full restart would move positions to about 10^15. A failover's `lag`, and any rewind that a user computes by subtraction, would
  then stop at the restart.
- A rewind reuses positions by contract. If the lost history had one, the restored log's next rewind takes the same timeline.

**What changed.** An operator can announce the restore: a voter that starts with [`--accept-data-loss`](L9-two-empty-voters.md) makes the
log fork. With that option on the restored servers, the reproduction with three restored disks holds, and its client gets a `rewind` reset.

**Test.** `reuse_no_version_after_an_unannounced_restore` is the expected failure.
