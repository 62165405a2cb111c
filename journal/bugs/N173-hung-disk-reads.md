# N173: a load waits for good for a disk that answers no read

**Found by** a model that read the log's code, and shown by an independent model that checked recorded histories.

**Symptom.** One log server's reads hung while its writes worked. A restarted standby or a new engine that chose it never finished loading.

**Cause.** A reader leaves a server that is silent or behind. This one sent heartbeats and applied every record, and no read had a timeout.

**Fix.** A server with peers times the oldest job of each read lane. After 5 s it fails the lane's reads as it does for a corrupt block, so their
senders ask another replica. It fails new ones too, until the job ends or for 30 s. The timeout doubles when such a job ends, so slow disks still
finish. A failed read delivers nothing wrong: its reader starts the unfinished streams again.

**Rejected.** A timeout in the reader cannot tell a hung disk from a long queue, and would restart loads on every busy cluster.

**Tests.** `release_the_readers_of_a_disk_that_stops_answering_while_nothing_commits` and
`finish_a_load_on_a_disk_whose_every_read_exceeds_the_initial_timeout` in `crates/log`.

**Cost.** One read above 5 s restarts the unfinished streams of that server's loads.
