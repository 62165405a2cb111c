# A compact client protocol (unfinished)

**Problem.** At the peak, tabs receive 158 MB/s of JSON.

**State.** `experiments/compact-protocol.patch` applies to `b770c0e`, and covers the gateway, the load generator (`--json-protocol` turns it off) and the
TypeScript client. Its only run failed, since `finish_results` appended `]}` to binary messages. The patch corrects that, but was not built again.
No saving has been measured.

**Format.** With `"compact": true` in `hello`, `subscribed` and `update` are binary messages. Numbers are LEB128.

| Part | Encoding |
| --- | --- |
| Message | 0 for `subscribed` or 1 for `update`, the timeline, the position, and the results |
| Result | A header, row operations, and 0 |
| Header | A JSON result and a zero byte; or a zero byte, the id and the handle's last 8 bytes |
| Operation | `5 * argument + kind`, and the key as an item. Kind 1 inserts `argument` values, 2 updates `argument` pairs of column index and value, 3 deletes, and 4 sets the index to `argument` |
| Item | `2 * length` and the bytes; or `2 * index + 1` for an earlier literal among this result's keys or values. A key has 12 bytes, and a value is JSON |

Back-references stay within one result, so no state mixes tenants. A body of 64 KiB or more stays JSON, in the header.

**Next steps.**

1. Add round-trip tests, a fuzz target and the section of `docs/protocol.md`. Check that a handle's first 8 bytes never change without a fetch answer.
2. Escape reserved JSON keys in the Rust client's binary path, as in its text path. Build the demo again.
3. The gateway transcodes once per subscription. Let the engine write this form once per view, and derive JSON from it.
4. Keys keep 12 bytes, columns are sent per subscription, and text is not compressed. A third of the bytes probably needs all three changed.
5. Measure bytes and CPU time, also on real prose, and decoding time and bundle size in a browser.
