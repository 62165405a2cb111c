# Full size, after the round's fixes

## Questions

Written before any machine was started. One machine holds 22% of the rows and has no spare core at the peak, so it cannot answer them.
The cluster is the smallest that holds the peak without one of its three zones: [65 machines with 216 cores](separate-machines.md#size).

**A. Does this build keep its limits with all rows, and is every result right at the end?** The steps are those of [the release's run](full-size.md), then a deploy that reads a further column of 40M rows,
the loss of the zone with the log's leader and the active primary, and a restart of every node. The deploy and the zone last ran at full size on `1341d35`, and missed their limits.
No run with a restart of every node has reached its final comparison.

**B. Can `540a432` be upgraded to this build under the peak load, as the guide prescribes, within 30 minutes and with no delivery over 2 s?** No upgrade at full size has been finished or finalized,
and none was between two real releases.
