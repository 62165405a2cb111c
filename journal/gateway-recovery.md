# One recovery path in the gateway

## Problem

First results, client resumes, slow readers, engine failures, moves between engines, rewinds, deploys and changed claims
all interrupt a subscription's stream of deltas. With a mechanism for each, their combinations could not be tested.

## Decision

A subscription reads its view through a cursor, which is either attached at a version or detached with only a handle and
a version. Every interruption detaches, and every recovery is one fetch. A connection advances only within the
intersection of its cursors' ranges. A guard is one more cursor, so it needs no ordering rules of its own.

The choices below come from reasoning, and each has a test.

- **Resume from the view's frontier.** A cursor without unconsumed changes resumes from the view's frontier and not from
  its connection's version. Idle connections are all at different versions, so otherwise a board with 2,000 tabs would
  need 2,000 fetches after a failover instead of one.
- **A reset at the client's own version is fetched again** above that version, with `AdvanceLog`. Keeping the answer and
  waiting for any higher version was the first idea. It needs an exclusive lower bound, which is not the end of a record,
  in all of the connection's logic. A second fetch is rare, and keeps every bound a real version.
- **A blocked socket is detached after 0.5 to 1.5 s, not at once.** A large first result blocks a new TCP connection for
  a few round trips, and five fetches would be wasted on it. The byte limits on held deltas apply meanwhile.
- **A new subscription may hold its connection for 100 ms per second,** once its first result has arrived. With no hold,
  a busy connection outruns for ever an engine that is slightly behind; removing the hold fails
  `answer_a_subscribe_whose_engine_is_always_behind_a_busy_connection`. With an unlimited hold, one stalled view that the
  client has not yet seen would stop the active ones.
- **A fetch leaves the admission window after 200 to 300 ms** even if it is unanswered. Fetches of a stalled partition
  would otherwise fill the window and block all others.
- **An engine is left only for a better one.** Not following the log counts against an engine only while another engine
  follows it, and silence is forgiven after a pause of the gateway itself. Otherwise every election would move all views.
- **A replaced log closes the connections.** Versions increase on a connection, so only a new one can start over.

## Tests

The state machine runs against model engines, with clients that compare every result at every version with a model log.
The random schedule (failed, paused and cut-off engines, stalls, rewinds, deploys, blocked sockets, resumes) and the merge
property passed 3,000 seeds each. Because they passed on their first run, five bugs were planted to check the tests:

| Planted bug | Found by |
| --- | --- |
| Frontier exceptions are ignored | The random schedule and two scripted tests |
| An index is off by one in a merge | Both property tests and two scripted tests |
| A cursor with unconsumed deltas resumes from the frontier | The random schedule and two scripted tests |
| No hold for a new subscription | One scripted test |
| The link's previous frontier is applied to a view that has just opened | Nothing; a scripted test was added, and finds it |

## Measurements

`livejoin bench --scale 0.04 --history-scale 0.02 --gateways 1 --fault ...`, with 16,000 connections and 3 engines on a
busy shared machine. No run had a wrong result or a reset.

| Fault | Outcome |
| --- | --- |
| An engine is killed (two runs) | No disconnect; slowest delivery 983 ms and 1,016 ms. About 12,000 views moved. |
| All tabs reconnect at once (one run) | All current after 5.2 s, with the gateway at about half a core. |

[recovery-under-load.md](recovery-under-load.md) has later profiles of these faults, and the changes that they led to.

## Known limits

- While one view does not move for 3 s, the other views of its connections are suspended once they hold more than 4 deltas.
- If one view stays behind by more than another view's buffer limit, the connection does not advance until the lag ends.
- Fetch answers are not counted in the buffer limits. There is at most one per subscription.
