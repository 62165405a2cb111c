# The operator's view

## Problem

One address has to show a cluster of hundreds of nodes, in a browser and in a terminal, without slowing the nodes that it
watches. For a delayed view it has to name the stream and the shard.

## Where the reports travel

These options were compared by reasoning; only the last was built.

| Option | Assessment |
| --- | --- |
| The browser asks every node | Needs every HTTP port to be reachable from the operator, CORS, and a second aggregation for the terminal |
| A collector asks every node's HTTP port | Gossip would have to advertise those addresses, every node would need a certificate that is valid for its address, and the admin token would travel to all of them |
| Gossip carries the figures | Its datagrams are small and unencrypted, and every node would pay all the time |
| Any node asks the others on their link ports (chosen) | Those ports are already reachable, authenticated and encrypted |

The collector has a thread of its own, and runs only while someone watches. Its history therefore starts with the first
request, and long-term history is left to Prometheus. Rates and percentiles come from the nodes' Prometheus counters, so
the dashboard and the alerts cannot disagree about a definition.

Measured with a development build, 210 processes in four network namespaces and TLS between them, on a shared machine:
the collector's thread used 0.03 cores, a first snapshot took 1.4 s and had 66 kB, and `livejoin status` took 0.12 s once
the collector was running.

## What "expensive" means

Ranking by encoded bytes misses a query that joins many rows into a small result. In the benchmark's workload,
`status_counts` caused 15% of the processed rows and 5% of the bytes. CPU time would be the best measure, but state
machines have no clock. The scheduler already meters each plan in rows, so the ranking adds that count per query to the rows
that were encoded. It omits the evaluation of past results for resumes.

## Naming the cause of a delay

At first an engine listed only loaded inputs with a missing part. A stream that stays unavailable is eventually dropped and
reloaded, and a rewind can reload it too, so the views that had waited longest would vanish from the list. An engine now also
lists the unloaded inputs of waiting fetches, and plans with complete but unprocessed records.

A node that is paused or cut off believes that it is current. The collector therefore compares each node's version with
the heads that it saw in earlier rounds, which needs no agreement between clocks.

## What running the procedures found

`livejoin bench` ran at scale 0.01 (600 commits/s, 4,000 connections) against nodes in network namespaces, while three
engines joined and three were drained.

- The first run had no reset, but 5 disconnects. An idle connection is sent an empty update every 18 to 21 s. If its views
  were moving at that moment, the gateway skipped the update for a whole interval, and the client gave up after 30 s of
  silence. The gateway now retries every second while the log is ahead. That run also had deliveries of up to 4.2 s, at a
  load average of 150 on 32 vCPUs; they were not analyzed further.
- The second run, at a load average of about 80, added an engine crash. It had no reset and no disconnect, and the slowest
  delivery took 0.38 s. Drains took 0.6 to 1.1 s.
- It went on to replace a gateway and the active primary, move a log server to another address, and restart the other
  nodes. None of 1.74M results was wrong, and no acknowledgement took over 0.8 s. The moved server did not catch up until
  its peers had the new address, so the procedure now says so.
- Restarting both gateways back to back, with a third and dead one still in the clients' list, delayed some tabs by 16 s.
  The likely cause is their backoff after several refused connections in a row.
