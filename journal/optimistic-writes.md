# Optimistic writes

**Problem.** An application that showed an insert at once showed it twice whenever the update arrived before the backend's response, since only that response named the
commit. The client has to know, with each update, which of its writes that update includes.

**Decision.** The answer is a query. The writer adds a row (client, sequence, version) to a hidden table for each mutation id of the form `UUID:N`, and the client subscribes
to its own rows through the built-in `livejoin.mutations`. A connection has one version, so the row arrives with the commit. Resumes, failovers, standbys and rewinds need no
new code, and neither protocol has a new message.

| Option | Why not |
| --- | --- |
| Hold back updates while a write is in flight | The page freezes for as long as the backend takes |
| Register each id with the gateway, which learns ids from the engines or the log | A round trip before each write; every gateway reads every id, 60,000 per second at the peak; a reconnect needs a lookup in 5 minutes of ids, or 20M |
| One unpartitioned table, like the clock | Every engine would store every id |
| A subscription for each id | A view to open and close for each write, and the same round trip |
| Engines own the table's streams, like any other | 1,024 more inputs in every cluster, also without mutations. They are leased on the first fetch instead |

None of these was built. The writers store no second copy: the id's system row has the hidden row's key and partition, so its expiry deletes both. A backup lacks the hidden rows.

**The client's rule.** A result shows a mutation's edits exactly if its version is known to be below the commit's. That covers suspended results, which have their own version.
The first write does not wait for the subscription. If an update overtakes that, all results keep their rows, as `stale`, until it is answered. At first only the edited results waited, and the demo's frame check
found cards and counts at different versions.
A response without a commit is detected by the staleness promise: a round trip that starts 3 s after the response and finds the results live proves the id's absence.

**Cost.** One view for each tab that has written in the last minute, and two more changes in the log for each id.

**Tests.** `mutations.test.ts` scripts the orders of arrival. `optimistic.test.ts` checks every DOM state and frame in Chromium against a cluster.

**Independent test.** A model that had not written the code ran 6,034 mutations with the real client on PostgreSQL, through 38 kills, pauses and drains of every role and 15 deploys that changed
columns. No render had a doubled or missing row or a wrong count, and no mutation was rejected. It tried no rewind.

## V7 and V8

The demo now ignores Escape during a composition, keeps a failed edit after its panel closes and marks the card, shows the card's title while its details wait, and says when the
board has reached its 500 cards.

## Independent test

Another model ran six real clients on PostgreSQL, with 6,034 overlapping mutations, and responses before and after the update. Meanwhile nodes of every role were killed, paused
or drained 38 times, and 15 deploys changed the queries' columns. No render had a doubled or missing row or count, and every mutation resolved. It did not try rewinds.
