# Restarting an engine from its disk

## Problem

Every restart loaded all rows from the log, and every resume beyond the history in memory loaded whole tables again.

## Proving that a base belongs to the log

A log id and a version are not enough. If all log disks go back to a backup and every node restarts, later commits reuse the lost
positions and no fork records that.

| Option | Judgment |
| --- | --- |
| Store the hash of the base's record | The log keeps hashes only for its retained records, about a minute at peak. Not built |
| A running hash per stream in the log | Exact, but every replica must hash every change and keep that through merges and forks. Not built |
| One list of epochs in the store's manifest | It must be written before any base of a new epoch, and pruned together with the bases. Not built |
| Each base stores the hash of the first record of its writer epoch | One epoch is one chain, and a restore that loses records ends it. Each base is checked alone, in any order. Chosen |

An epoch begins after its predecessor's last version, not at its own first one. Otherwise the lost positions below the new epoch's
first record would still count as the old epoch's.

Two kinds of base look valid and are not. The history may be compacted in the middle of a record that is applied in slices, so such
a base gets no proof. And a rewind lowers the positions in the history before the discarded changes are undone, so a base of a
discarded version understates its last change; it is refused even where the input was idle.

## Fetching the changes

The log needs no new data for this. A stream's parts after its snapshot stay until a merge, and the snapshot knows its last change.
So the log can answer for any age, unless it has merged a later change. It merges only once the changes are half of the stream, when
a whole load costs at most about three times as much as they would.

Blocks are indexed by record and a base has only a version, so the proof also holds a lower bound of the record index. Without it,
the log would read every bulk-loaded block to find that none is newer.

The changes enter the history as one record at the head's version, with their own positions. Plans cannot start between the base and
the head, but resumes can read there.

An engine that was about 256 MiB of changes behind once discarded its base. The reader kept the changes of all running loads in memory
until each had ended, and fell back to a whole load beyond `--pending-bytes-max`, or beyond 32 MiB for one input. The changes of a
stream now go to the store in batches as they arrive. The bases between have no proof, so a crash meanwhile costs a whole load. A retried
request repeats changes from the start, which is harmless since the last change of a key wins. A table of several streams still has the
limit, because a row that moves between partitions needs its changes in order.

## Results

With 9.7M rows, three engines and a history of 330 s, on a machine with a load average of 60 to 90, an engine that was killed 30 to 70 s
after the bulk load adopted all 1,965 of its bases. It was ready after 10 and 16 s, and once not within the 20 s before the next kill.
With an erased disk it took 16 s. No result of 4.5M was wrong, and no tab was reset.

So that run showed no gain. We had kept the long history because the log can serve changes of any age. The likely cause is that inserts
cost little of the history's byte budget, so most of the bulk load had not left it, and the "changes" were nearly all rows. A stored
input's history now lasts 90 s. The run has not been repeated since.

The gain of resuming from old bases was checked by counting loads in the simulation, and not timed.

A first version found no epoch for the log's initial version, so inputs that had never been merged were all loaded again. Two tests of
resumes from the log then stopped reaching that path, because the restarted engine now had the history.
