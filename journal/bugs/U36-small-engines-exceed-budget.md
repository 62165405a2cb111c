# U36: engines with a budget of 512 MiB were killed

**Found by** a developer who ran `livejoin bench --scale 0.004 --engines 2 --antagonist slow-search` in cgroups of 512 MiB.

**Symptom.** Each engine was killed once. Without a cgroup, a rerun peaked at 468 MiB with a pool of 205 MiB, and refused 39 subscriptions of other tenants. The kill itself was not reproduced.

**Cause.** Huge pages and their retention kept freed memory resident. A search also kept up to 262,144 rejected rows whatever the pool, and the parts that precede their record could take 64 MiB.

**Fix.** Below a budget of 1.25 GiB, an engine uses no huge pages, prefaults none, and returns freed memory after 10 ms. The two caps follow the pool. The same command then peaked at 292 MiB, and
refused nothing. One other run, on an overloaded machine and with the endless rebuild of [MEM6](MEM6-closed-views-keep-memory.md), timed out while its tabs opened; its cause was not confirmed.

In cgroups of 512 MiB, the command passes on an idle machine at `dd01c082`, with no kill. It needs 70 s to open its tabs, since the engines are still applying the import, and their disks reach 10 GiB each.
With a load average of 65, no engine was killed either, but that wait exceeded the generator's 120 s.

**Test.** `answer_every_request_at_a_full_pool_and_recover_afterwards` in `crates/livejoin` checks the peak of engines of 256 MiB. With huge pages they took 268 MiB, and without at most 232.

**Cost.** More page faults and address translations on small engines, which was not measured.
