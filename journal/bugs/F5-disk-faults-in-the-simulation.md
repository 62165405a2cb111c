# F5: the simulation avoided the hard disk faults

**Found by** an independent model that compared the checks with the promises.

**Symptom.** The random schedules freed a full disk before each restart, which hid [H19](H19-full-disks.md). They lost a disk only while
every server was ready, although the fault model requires only that the previous disk is rebuilt.

**Fix.** Stricter checks run beside them. The simulated disk has a capacity that no fault's end removes: `full_disks` in the log's
simulation, and `log_disks` in the cluster's. `faults::survive_a_lost_disk_while_other_servers_are_not_ready` erases or restores a disk in the
middle of up to three other faults.

**Cost.** A few seconds of tests.

**Runs.** After the changes to replication and recovery for L5, L9, L11, L12, H19 and H20, seven random schedules of the log's simulation ran
with seeds 100 to 3,099 each, and 20,900 runs passed. They span three builds. The one failure was
[a bug in a restart](../restart-misses-merged-parts.md), and an earlier attempt had found [one in feeds](../feed-records-beyond-their-range.md).
The whole cluster's simulation passed 1,000 seeds.
