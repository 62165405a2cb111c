# The TypeScript client

## One version, also across a reconnect

The gateway keeps a connection's subscriptions at one version. A client can still lose that, in three places that I
found by reading the gateway's code and not through a failure:

| Place | Rule |
| --- | --- |
| A listener runs between two results of one `update` | Apply the whole message, then notify. A message that fails half-way applies nothing. |
| A query mounts during a resume. Two `subscribe` messages may be answered in either order, so its rows could be newer than the stale ones | Send nothing new until the resume is answered. |
| A connection without active subscriptions gets empty updates, which would advance the resume version of rows that did not advance | Ignore them during a resume, and hold `sync` back. |

The browser test compares each column's cards with its count after every DOM change and in every frame. To see whether
it can fail, I delayed the listeners of all queries but the board by `setTimeout(0)`. **The test still passed.** The count
component was a plain child of the board, so it rendered with it and read the store, which was already complete. With
`memo` on that component the same mutation fails (`cards 6,6,4,5, counts 5,6,4,5`), and the page keeps the `memo`.

## waitForVersion after a rewind

Comparing versions is wrong: `[2, 30]` is above `[1, 900]`, although the rewind discarded that commit. The client does
not know the fork, and the gateway answers a `sync` that it has already passed with nothing. Options (reasoning only):

| Option | Why not |
| --- | --- |
| Reject whenever the timeline has changed | It reports kept commits as lost, and a retry then writes twice. |
| Send `refresh` as a barrier | Its answer is not ordered with the answers to `sync`. |
| Add forks or an acknowledgement to the protocol | The simplest for clients, but a protocol change for a rare case. |
| **Send a second `sync`, for a position far beyond the old timeline's end** | Chosen. It always gets `rewound`, after any `rewound` for the real version. |

A test against a real cluster covers a kept and a discarded commit after the discarded position was reused.

## Applying a delta

Rows are two immutable arrays, keys and rows, without a map from key to index: a move would have to rewrite that map.
p50 in µs for one row of 10,000, three alternating runs at a load average of 80:

| Variant | Update | Move | Delete and insert |
| --- | --- | --- | --- |
| **`indexOf` for up to 8 keys, then one merging loop** | 15, 19, 27 | 100, 114, 196 | 195, 196, 211 |
| `indexOf`, then `slice` and `splice` for up to 8 rows | 39, 24, 16 | 76, 69, 36 | 91, 72, 41 |
| A map lookup per row, then `filter` and `Array.from` (that variant's path above 8 rows) | 189, 173, 145 | 1,468, 2,416, 1,295 | 2,782, 2,869, 2,960 |

`indexOf` alone gains about 8 times on an update. `splice` gains about 0.1 ms on a move, under 1% of a frame, and needs a
second code path; the short general path that I wrote beside it was ten times slower than the loop. I kept the loop.

## Large integers and types

Reasoning only. `bigint` columns keep their wire form, `number | string`. JavaScript's `bigint` would make every id
unusable in `JSON.stringify`, and always using strings would do the same to arithmetic on sums. Since `count(*)` is a
`bigint` too, `livejoin codegen` tracks counts through the plan and types them as `number`. The same pass infers
nullability; without it every column would be `T | null`.

`JSON.stringify` turns NaN into `null`, which switches an optional filter off, so the client sends `"NaN"`.

## Dead connections

Browsers hide pongs, and a background tab's timers may run once per minute. So the client sends no heartbeat that the
server depends on. After 30 s of silence it sends `refresh` with its current token, the one request that always has an
answer. One 1 s timer compares wall-clock deadlines, because timers stand still during sleep and a token's expiry does not.
