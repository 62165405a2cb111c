# Large results and floods in the gateway

Both antagonists ran with `livejoin bench --history-scale 0` on an 8-core virtual machine, on which the first touch of new memory takes 2 to 4 ms per MB.
No run had a wrong result. The stalls were found by listing each process's rounds between two `epoll_wait` calls that took over 8 ms, with the `perf`
samples inside them.

## Large results

Twenty results of 10 MB delayed other tenants by about 2 s. **Wrong guess: the link's queue is the main cause.** It was the smallest of four.

| Stall | Cause | Change |
| --- | --- | --- |
| Engine, 0.75 to 1.5 s in one round | An optional filter makes a `UNION ALL`, whose projection copied 400 MB of old and new rows. That counted as 200 rows of work | Computed bytes count as work |
| Gateway, rounds of 30 to 60 ms | A link with input woke its own task, and tokio runs 61 tasks before it polls other sockets | A bulk transfer yields to `epoll` after each turn |
| Gateway, 318 ms in one round | It merged all first results of one `subscribe` with the deltas that followed them | One large merge per poll |
| The link | Small deltas waited behind up to 16 MiB, and a frame was buffered and copied once more on each side | Chunks, which other views overtake |

Chunks alone left the slowest delivery at 1.4 s. The other changes were measured together with them.

**How a view is overtaken.** While a large delta is in transit, the link's frontier must not hold for its view. The engine could list an exception, but
that would also hold back the other tenants of the query and partition, and the engine would have to know which frontier is safe. Instead it sends
`Withheld`, and the gateway keeps the frontier that the view already had until `Released`. The simulation finds a gateway that ignores this in 9 of its
first 20 seeds.

| `--scale 0.02 --duration 30`, other tenants, ms | Delivery p99 | Slowest from arrival to delivery | Slowest first result |
| --- | --- | --- | --- |
| Before, seeds 1 to 3 | 1,196, 213, 725 | 1,917, 1,876, 2,949 | 2,753, 2,343, 2,023 |
| Without the change to merges, alternating with those | 97, 133, 130 | 508, 424, 422 | 487, 422, 399 |
| With all changes, run later | 99, 63, 57 | 537, 436, 326 | 228, 218, 259 |

**The limit of 250 ms is still missed,** and the undisturbed p99 is 2.6 ms. Two rounds remain above or near it:

- The primary takes 233 to 263 ms for the commit of 10 MB.
- An engine takes 172 to 231 ms for rounds that hash and encode several results, probably the resumes of the views that skipped ahead.

## A flood of connections

| Problem | Change |
| --- | --- |
| Connections without `hello` counted toward no subject, and could fill the gateway | At the limit, the oldest one is closed for a new one |
| Sockets in a handshake or closing had no limit but the process's, at which a gateway cannot open links either | The longest idle one is dropped at 15/16 of that limit |
| Handshakes queued ahead of deliveries | Eight are accepted between two checks for I/O. Delivery p99 went from 14.5 and 16.3 to 8.0 and 8.3 ms (`--scale 0.01`, builds that also differ in other commits) |
| Rounds of 15 and 37 ms without CPU samples. By the kernel's design, `accept` waits for an RCU grace period whenever the descriptor table doubles | The table is grown at start |

| `--scale 0.02 --duration 30`, other tenants, ms | Delivery p99 | Slowest from arrival to delivery | Slowest first result |
| --- | --- | --- | --- |
| Before, seeds 1 and 2 | 6.8, 11.1 | 133, 157 | 252, 253 |
| After, alternating with those | 6.3, 5.7 | 66, 99 | 252, 256 |

The undisturbed p99 is 2.6 ms, so twice that is narrowly missed. The slowest first results did not improve. They are probably those of new connections, which wait in the kernel's accept queue behind the flood, where
nothing is known of their tokens.
