# N43: a refused rewind withdraws routings

**Found by** an independent model that checked recorded histories.

**Symptom.** A rewind below the retention got 409. It had nevertheless withdrawn the routings, and deliveries stalled for 8.6 s at 5M
rows.

**Cause.** The deploy that withdraws routings precedes the fork, and only the log knew which positions it retains.

**Fix.** Each answer to a heartbeat names the oldest retained position, and the primary refuses a lower one before it writes anything.
A position that expires between that check and the fork is still refused by the log.

**Test.** `routings::change_nothing_for_a_fork_below_the_retention` in `crates/primary`.

**Cost.** None.
