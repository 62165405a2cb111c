# One writer state machine, and the PostgreSQL source in the simulation

## Problem

The primary and the PostgreSQL source each had their own standby, candidacy and activation, and the copies had diverged. The
source, which is the production writer, reloaded all rows when fenced, held the epoch while it reloaded, and was outside the
simulation.

## One state machine

`WriterNode` owns the log writer and the replica, and reports activation and deactivation as events. The source changes more
than rows before they are committed: it deploys, drops tables and forks. Undoing each of those was rejected. Instead, a replica
that resumes following takes the committed application, drops the tables that it does not name, and loads those that it lacks.

The source writes its checkpoint to the log only, and loads the system table again when it is deactivated. Writing it through the
undo log looked simpler, but a fork takes the log's checkpoint back, and the source does not undo its rows at a fork.

## Where the simulation cuts

| Option | Covers | Cost |
| --- | --- | --- |
| A fake connection that answers SQL | The real session too | The model must recognize every statement, and the session's timers and `select!` are not deterministic |
| A second, stepwise session over `Ingest` (chosen) | The state machine, decoder, mapping and continuity check | The order of the session's calls is written twice |

The expected rows do not come from the source's output. The model knows which history a connection follows, and so the state at
each LSN. The session reports only where a reload starts, and the offset between positions and LSNs.

## What it found

- An engine's count of processed rows went backwards when a copied table replaced the plan of a query that kept its fingerprint
  (28 of 300 seeds).
- A client that resumed across the copy of a table and a later fork was told of a rewind, although its version survived (4 of
  4,000 seeds).
- Found while dividing the session into steps: a source that is paused before it replaces the slot can do so during its
  successor's snapshot. The successor would then have streamed from a later LSN. It now compares the slot's position.
- A missing reset (1 of 4,000 seeds). After the log's disks are restored from a backup, the reload can use the table ids of a lost
  reload again, so a query has its lost fingerprint. A client that resumed from the lost timeline was compared with those tables
  before they were staged. If its result equaled that, it got exact rows as a difference, and no reset. Table ids that include the
  timeline were the first idea, but a copy of one table keeps the fingerprint on purpose, and is just as empty at the fork. So the
  schema now records the position from which its tables are complete, and a discarded version that survives only below it is reset.
- Wrong results in 4 of 3,000 seeds: an engine published a frontier beyond a plan that was paused for a sliced answer while a past
  result of it was evaluated. After that fix, seeds 0 to 2,999 pass.
- **Not analyzed.** The build with that bug also had 3 seeds that did not recover, 1 needless reset, and 2 delays above 2 s under a
  slow or stalled disk of one log server. None recurred, but the seeds had shifted, as had that of the open case above.

A mistake of the model: it never aborted a streamed transaction whose end a failover had lost, so the table waited forever.
PostgreSQL aborts it at the next record of running transactions.

## A checkpoint that was too large to load

In seed 1347 both sources were still loading 20 s after the faults had ended. We first suspected the restore before it, but the trace
showed a load that made progress: 471 steps on a slow simulated disk, all for the stream of the checkpoint. The source wrote its whole
origin again for each deploy, and each large transaction causes two. That row had every table's revision and up to 256 deleted tables,
and a load reads every version that the log has not merged. With a row per table, and only changed rows written, the longest load of that
seed takes 95 steps.
