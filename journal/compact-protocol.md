# A compact client protocol

**Problem.** At the peak, tabs received 158 MB/s of JSON, which costs about twenty times as much as the machines. The target was a third.

**Where the bytes were.** Ten seconds of captured traffic at `--scale 0.02`, multiplied to the peak (144 MB/s):

| MB/s | First results | Updates |
| --- | ---: | ---: |
| JSON | 47.1 | 96.4 |
| Strings, each once per result | 26.0 | 23.5 |
| Those with LZ4; Huffman only; Deflate 1; Zstandard 1 | 18.0; 16.0; 12.0; 12.0 | 22.2; 17.5; 17.0; 17.5 |
| 12-byte keys of inserted rows | 1.9 | 1.0 |
| 12-byte keys of updated, deleted and moved rows | | 10.8 |
| Columns | 1.4 | |

So the budget of 48 MB/s needed every one of these, with its own gain from the table:

| Change | MB/s |
| --- | ---: |
| Binary framing, 8-byte handles, no key twice, and repeated strings once | about 62 |
| Zstandard on the strings of a block, apart from keys and numbers | 14 in first results, 6 in updates |
| Rows by index instead of key | 9 |
| Columns once per connection | 1.4 |
| An empty message as heartbeat | 0.9 |

**Design.** [The format](../docs/reference/compact-protocol.md) is also the engine's encoding, so it is written once per view, and a gateway pastes it. The keys of changed rows follow
the operations, for merges and for JSON, and are not sent to compact clients. An unordered result was already sorted by row id, so it has indexes too.

**What lost.**

| Option | Why not |
| --- | --- |
| The gateway transcodes the engine's JSON (a prototype, with whole keys and no compression) | About 0.48 by the table, and once per subscription |
| Prefixes of keys | 4 bytes would be ambiguous about once in 100 s at the peak, which needs a fallback. Indexes are exact and shorter |
| No keys at all | 2% less, but React keys would change at a reset |
| Deflate | The same size. Zstandard was chosen for its lower cost per short input, which was not measured here |
| A static Huffman code or dictionary | It would fit one language |
| Compression with context | 98 GiB at the peak |

**Results.** On an idle machine, in three alternating pairs at `--scale 0.4 --history-scale 0`, `0618553` sent 19.5 MB/s and `0a24ba4` 63.9: **0.305**, in every pair.
Those runs used [more cores](time-slices.md), and do not separate this protocol's share of that from the standbys'.

The following is `message_bytes_per_s` at `--scale 0.02 --history-scale 0`, one run each on a shared machine. `experiments/real-prose.patch` takes the text from a file.

| Text | JSON | Compact | Ratio |
| --- | ---: | ---: | ---: |
| The generator's; JSON is `0a24ba4` | 2.94 MB/s | 0.90 | 0.31 |
| English: the commit messages of ripgrep | 3.04 | 0.95 | 0.31 |
| Chinese: the translated messages of Debian's packages | 2.99 | 1.08 | 0.36 |

**Costs.**

- Zstandard was 8% of an engine's profile, a third of it building Huffman tables for short updates. A standby's deltas are therefore not compressed. The gain of that by itself is not measured.
- The bundle grows by 5 kB with gzip, mostly the Zstandard decoder. [Decoding](../docs/benchmarks/client.md) is no slower than JSON's.
- An updated row now costs the engine a search for its index.
- A gateway derives JSON per delivery, and for a change of 64 KiB or more once per round of writes, in one step. So many large results to one JSON client delay that gateway's other tabs.
  That is not measured. Deriving it in slices, as large merges of first results are prepared, is the next step.

**Wrong guess.** Tests made large results with `repeat('x', n)`, which compresses to nothing, so three expected failures passed. Text of over 256 KiB in one block stays uncompressed anyway,
to bound a step, and such tests use rows of that length.

**Tests.** Two thirds of the simulation's tabs use the protocol, under all its faults. The TypeScript client's rows are compared with JSON answers on random text, and the fuzz target `results` mutates changes and messages.
It ran 2.6M inputs without a failure.

**Independent test.** A model that did not write this ran the TypeScript client on PostgreSQL through 38 faults and 15 deploys that changed columns. After each, its rows equalled the JSON answer, also with
a byte order mark, 140 kB of text, NaN, -0, duplicates and unordered results. It did not try rewinds.
