# Links between nodes

## Problem

At peak the cluster passes about 200,000 small messages per second within a budget of 20 cores, and a commit crosses four
links on its way to a client. A log server has a link to each of up to 1,000 engines. Snapshots of tens of megabytes
share links with heartbeats. The state machines must also run unchanged in a simulation.

## Design

| Option | Assessment |
| --- | --- |
| gRPC or QUIC | Not built. Reasoning: streams and flow control duplicate what the protocols already do, and add work per message |
| A reader task, a writer task and channels per link | Not built. Reasoning: two more wake-ups per message, and no common point at which output is batched |
| One thread; readers call the state machine directly; one poll, then one write per link | Chosen |

`strace -c` of a ping-pong between two nodes shows 6,924 `epoll_wait`, 6,958 `recvfrom` and 6,886 `sendto`: three system
calls per round, which is the minimum for readiness-based I/O, and no `eventfd` write or read that ends in `EAGAIN`
worth counting.

`cargo run --release -p livejoin-runtime --example link_benchmark`, two runs on a shared 32-vCPU virtual machine with a load
average of about 15. The CPU time is that of one side, for receiving and sending one message:

| Links x messages in flight | Payload | Plain: round trips/s | Plain: CPU | TLS: round trips/s | TLS: CPU |
| --- | --- | --- | --- | --- | --- |
| 1 x 1 | 200 B | 8,630; 8,239 | 46; 51 µs | 10,355; 6,862 | 43; 56 µs |
| 256 x 1 | 200 B | 63,862; 47,459 | 13; 18 µs | 84,122; 43,496 | 12; 21 µs |
| 16 x 64 | 200 B | 2.65M; 1.44M | 0.36; 0.68 µs | 1.68M; 1.32M | 0.59; 0.75 µs |
| 1 x 4 | 1 MiB | 1,557; 940 | 594; 999 µs | 562; 706 | 1,667; 1,425 µs |

The runs differ by up to 2x, so only large ratios mean anything. The kernel dominates: a message costs under 1 µs when
it shares a write, about 15 µs with a write and a read of its own, and about 50 µs when it also wakes a sleeping thread.
So the number of rounds matters and the number of messages does not, and `Node::poll` is where roles batch.

Decoding copies each `Bytes` field once. Slicing the receive buffer would avoid the copy, but (reasoning) a 200-byte part
that waits for its record would then keep a whole buffer alive, and byte budgets would no longer describe memory.

A node is polled again when a link's queue drains only if it has ever asked for that queue's length. Otherwise every round
with output would cost a second poll.

## Authentication and encryption

Mutual TLS with certificates was the alternative. It needs a certificate authority and rotation, so in practice it is off
until someone sets it up. Here a server generates a raw public key at start, and both sides prove knowledge of the cluster
secret over the TLS exporter value. Encryption is thus on by default between machines, with one secret to distribute.
The price is that nodes have no separate identities: one cannot be revoked without changing the secret.

For small messages the cost of TLS is within the noise above. For bulk transfer it is about twice the CPU time, which is why
links within one machine stay plain.

## Ports of the local cluster

`livejoin up --port 0` must give each node ports that survive its restart, while other clusters start at the same time and
thousands of outgoing connections take ephemeral ports. Binding and closing a socket to find a free port leaves a race.
Passing listening sockets to the nodes has none, but connections to a dead node would then queue instead of being refused,
which hides failures from tests. The supervisor instead keeps each port bound with `SO_REUSEADDR` without listening.
Linux then assigns it to nobody else, refuses connections to it, and still lets the node listen on it.
