# F5: the simulation avoided the hard disk faults

**Found by** an independent model that compared the checks with the promises.

**Symptom.** The random schedules freed a full disk before each restart, which hid [H19](H19-full-disks.md). They lost a disk only while
every server was ready, although the fault model requires only that the previous disk is rebuilt.

**Fix.** Stricter checks run beside them. The simulated disk has a capacity that no fault's end removes: `full_disks` in the log's
simulation, and `log_disks` in the cluster's. `faults::survive_a_lost_disk_while_other_servers_are_not_ready` erases or restores a disk in the
middle of up to three other faults.

**Cost.** A few seconds of tests.
