# Paging, and what a tab recovers from by itself

## Problem

A tracker's screens were written as a new user would write them. "Load more" blanked the list or lost a row, `forbidden` outlived the
revocation, a 502 of the token endpoint replaced all rows by an error, and tokens of 60 s caused a reconnect per minute in a hidden
tab. The operator's view called a cluster healthy while an engine crashed 8 times in 46 s. Only the options marked *built* were run.

## Paging

| Option | Assessment |
| --- | --- |
| A cursor and a `LIMIT` per page | A row that enters page 1 pushes its last row onto no page |
| Pages between two fixed cursors | No gap, and each page is downloaded once. But the query needs both bounds in its own order, and a page can grow without limit |
| One subscription with a growing `LIMIT`, and the previous one until it has a result | Built. Any ordered query works. `n` pages download `n (n + 1) / 2` pages in all |

## Access that is granted again

The gateway could keep a denied guard's view open and report the grant at once, but every denied client would then hold a view, and
the protocol's `error` would no longer be final. The client instead repeats the request, at last every 7.5 to 15 s (built).

## Short tokens

A hidden tab's timers may run once per minute, but its WebSocket messages are not throttled, so it asks for heartbeats and refreshes on
any message (built). Against a wrong clock, `exp - iat` bounds the lifetime. Without `iat`, the first expiry shows it. In the scripted
gateway, 10 minutes of 60 s tokens end with no expiry, or with one if the clock is 90 s behind and `iat` is absent. Sending the gateway's
time would avoid that one too, but `hello` has no answer.

## Restarts

The collector runs only while somebody asks, so a `status --check` has no history of its own, and an engine is back within one round.
Gossip already tells every node of each new process. So every node counts restarts at all times, and a member carries its start time.
