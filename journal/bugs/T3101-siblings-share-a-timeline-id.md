# T3101: the source moved between two promoted standbys with one timeline id

**Found by** a lead of the independent model that tested the fix of [T1802](T1802-reload-rewinds-past-a-revocation.md), and confirmed by a test.

**Symptom.** The URL listed two promoted standbys of one primary. While the followed one restarted, the source reloaded from the other, and subscriptions got a deleted row again, without `stale`.

**Cause.** The rule of [T2302](T2302-slow-refusal-returns-to-a-former-primary.md) compares timeline ids. Without a WAL archive, each promoted standby takes the next id that it knows of, so both had 2.

**Fix.** The checkpoint names the host of its server (`History::host`, which `540a432` ignores). While the URL lists that host, the source does not reload from another one
with the same system id and timeline, unless that is the same run of the server or has every commit of the log. Those exceptions keep two proxies of one server working.

| Rejected option | Reason |
| --- | --- |
| Compare the timelines' history files | They are equal if both standbys had all WAL, and they do not say which server is the current one |
| Refuse only the hosts that the source has left | The first move is the leak, and the source would then refuse the right server |
| Follow the server that was promoted last | Only the WAL has that time, and a server may have removed it or refuse to send it |

**Tests.** `restore_no_deleted_row_from_another_host_with_the_same_timeline_id` fails without the fix. The other two of `sibling_timelines.rs` show that proxies still work, and that
a single address that moves between the two servers gives no mixed rows and confirms no commit of the other one.

**Cost.** If the followed host is gone for good, and its successor in the URL has the same timeline, results stay `stale` until the source gets a URL without the former host, as the error says.
That takes a second failover to a standby that never followed the first successor, or the restore of a disk copy on another listed host. With one host, the source follows wherever that name leads, as before.

**A related lead was no bug.** A source that is killed between the fork of a lossy failover and its next record leaves the checkpoint that the fork has restored. The fork keeps the application, so every table still waits,
and the restored cursor is not at the head, so the successor reloads. It loses the first proof: a wait for a commit near the fork gets `outcome_unknown`.
Test: `serve_no_rewound_row_after_a_crash_between_the_fork_and_the_claim_of_the_slot`.
