# A reader compares log servers before it leaves one

## Problem

A reader cannot tell from one link whether the server, its own network or the work itself is slow. Leaving a server discards its transfers, so each
wrong guess repeats them. Four bugs had each added a rule: at most two changes in 10 s ([H4](bugs/H4-large-commit-on-slow-link.md)), a doubling timeout for backlogs
with four exceptions ([N830](bugs/N830-backlog-stays-on-a-slow-log-server.md)), and an estimate of a message's arrival ([N831](bugs/N831-large-commits-change-the-source.md)).
Loads had none, and stayed on any server ([N852](bugs/N852-load-stays-on-a-slow-server.md)).

The limit is the bytes of the transfer at the rate of the best path.

## Decision

One rule, in `crates/reader/src/comparison.rs`, replaces those three. A transfer is overdue once a server is 0.4 s behind while its bytes arrive, or a backlog or a load has
taken 1 s. The reader then repeats its requests to another replica, on a new link, and discards the answers. It changes if that replica sends within 250 ms what the
present one sends in 1 s, or completes all the work while the present one still has not. A server that is silent, or behind without arriving bytes, is left as before.

- **The rate is the mean since the transfer began.** A repeat at four times that rate costs at most a quarter of the time so far, so a short stall does not discard a long load.
- **Time in which the reader is the cause does not count:** it has paused its loads, or has unread input.
- **Each move quadruples a load's timeout,** and [doubles a backlog's](bugs/T3303-backlog-moves-without-backoff.md). A load whose first rows are fast on every server would otherwise never end.
- **A failed sample suppresses others for 4 s,** unless a transfer is four times slower or older. The next one asks the other replica.
- A load moves without the feed, through the same code as after a lost link, so [its changes are not repeated](bugs/N930-retried-catch-up-repeats-changes.md).

## Options

| Option | Why not |
| --- | --- |
| A request for padding bytes | It measures only the network. Every load that a disk limits would lose against it. It also needs a new protocol version |
| Using the sample's answers | It saves 250 ms of a fast server, but two servers would then deliver one load's changes at once |
| A load that continues at a key | It needs a new request, which the log servers of the previous release lack |
| The interval of 4 s for each server | Built first. A load from three servers over the engine's link of 50 Mbit/s took 25 samples and 39 s, where the link requires 34 s |

The first three were not built.

## Results

Real processes in network namespaces, with one engine and three log servers. One run each, on a shared machine.

| Case | Before | After |
| --- | --- | --- |
| Commits of 3.5 MB over the engine's link of 20 Mbit/s, which needs 1.5 s | At most 3.3 s, 3 changes | 1.5 s, none |
| A burst at 1.6 times that link's rate, for 10 s | Median 6.3 s, at most 8.8 s, 5 changes | 3.9 s, 7.6 s, none |
| 1.7 MB per second over that link | At most 0.72 s | 0.87 s, for the samples |
| The feed's server has 5 Mbit/s, with commits of 0.5 MB | At most 0.84 s | 0.47 s |
| An engine loads about 140 MB, and one server has 5 Mbit/s | Not ready after 90 s | 1.9 s |
| Resumes, while a server's reads hang or its large packets are dropped | 5.3 s and 5.0 s | 1.3 s and 1.0 s |

## What remains

A server that is less than four times slower than the others is kept, even if it cannot keep up with the commits; gateways then use another engine.
A load that hangs after it has sent much still waits for the server's own timeout of 5 s.
