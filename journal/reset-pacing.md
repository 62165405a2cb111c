# The bytes of a rewind's resets

## Problem

In [the promise check](promise-check.md) at a quarter of peak, deliveries after a rewind took up to 4.5 s, against a limit of 2 s.
A rewind of one second resets 20,000 to 30,000 subscriptions, nearly all that watch a busy project. Each got its whole result: about
450 MB, where a normal second has 45 MB.

Samples every 0.2 s corrected an earlier guess. The gateways did not write those bytes over one or two seconds, but in 0.4 s, at up
to 500 MB/s per machine. A load machine took in about 200 to 300 MB/s. Each reset fits into its own connection's congestion window,
so TCP limits nothing, and a lost message with no successor waits for a timer.

## Options

The first three runs used the check's 16 machines, benchmark and seed, for 200 s with 14 forks and no fault. Each row is one run.

| Design | Slowest delivery after a rewind | Note |
| --- | ---: | --- |
| Whole results at once | 2.1 s | About 60,000 retransmissions that were not duplicates |
| Spread over 0.7 s | 1.8 s | About 25,000. One load machine's link was full for 1.1 s |
| Spread over 1 s | **8.7 s** | One gateway machine lost 20% of its CPU time to other tenants |
| Differences | 0.09 s | Six rewinds of a shorter run. The generator had also become faster |

**Pacing was built first, and is not enough.** A reset reserves a time slot by its size, and the slots wrap around after
`--max-reset-delay-ms`. That needs no knowledge of the link, and delays a few resets by milliseconds. But the third run showed that the
bytes are the cause. The slow machine's tunnel carried less than the paced rate, and retransmissions then kept it full for 8 s. No
schedule fits 150 MB into 2 s on such a link. That run says nothing about 1 s against 0.7 s.

Not built:

- A limit on unacknowledged bytes per gateway adapts to the link, but needs a system call per socket and poll, and a size that suits both 2 ms
  and 100 ms of round trip. It would prevent the collapse, and not meet the deadline.
- `permessage-deflate` would save about two thirds by estimate, for more CPU time at both ends, at the moment when it is scarcest.

## Decision

Engines already computed a rewind as a record of inverse changes, and threw its deltas away: they ended each changed view, and the
gateways fetched it again. Now that delta is sent like any other. The gateway compares the handle at the fork with the client's, which
is the engine's rule for a resume, and marks the change as a reset if they differ. The engine lost its code for detaching subscribers.

The protocol says that a reset carries the whole result, so a client has to ask for differences in `hello`. The TypeScript client and the
benchmark do. Other clients cause a fetch as before, and pacing stays for them and for deploys.

The first rule was to reset whenever a delta up to the fork was pending. The history checker's rule showed that this resets too much: the
discarded change may be one that the client never saw.

## Found on the way

- **Late disconnects after a gateway's isolation were the gateway's fault.** The guess had been its timeout for `hello`, but that counter
  stayed at 0. A gateway without engine links took the log for silent, and postponed a due empty update by 20 s. Quiet tabs then reached their
  30 s of silence. The update now stays due until it is sent.
- **The generator fell behind after every fork and stall,** which inflated the times above. The first guess, recomputing a new view after
  every transaction of its team, was a small part. 40% of its CPU time went into scanning the commits for rewinds, once per subscription and fork.
  With an index, it still lagged by 6.5 s after an outage of 30 s, undoing a team's whole backlog for each new view. It now undoes only that
  view's issues, and lags by 1.0 s after an outage of 48 s.
- **A wrong result in 1 of 10,000 simulation seeds.** A restore of all log disks lost a fork that only one engine had read. A connection then
  moved to that fork with another engine's rows. Gateways now skip a timeline that the history lacks. The code that allowed it predates this change.
