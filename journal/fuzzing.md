# Fuzzing the decoders, and hostile client input

## Problem

The simulation's clients send only valid messages, and its disk faults flip one bit. Nothing showed what other bytes do.

## Choice

A seeded mutation loop, in `fuzz/`. It uses the stable toolchain, and can put a whole simulated cluster behind the
decoder, which then also checks the results of other clients. cargo-fuzz was not tried. Without coverage guidance the
loop finds less per input.

## First runs

Ten minutes each on one core, with overflow checks and debug assertions.

| Target | Inputs | Outcome |
| --- | --- | --- |
| `frames` | 618M | No defect. Two seeds failed in the fuzzer itself, on an empty corpus; it now collects frames for longer |
| `rows` | 283M | No defect |
| `values` | 273M | No defect |
| `log-files` | 15,308 restarts with up to three damaged files | No defect |
| `clients` | 1.6M, and 2.0M with the check that every subscription is answered | No defect; the second run came after the fixes below |

## Runs after the changes for speed and recovery

The link protocol had gained four messages and compressed frames, which `frames` could not all reach. It had collected its
corpus while no tab or writer acted, so it lacked resumes, and its repair of the header cleared the compression flag.
`clients` mutated a handle only as part of a whole message, and then required no answer.

- `frames` now records a cluster through eight faults, and gives each of the 56 kinds of message and one compressed frame an
  equal share of the mutations.
- The faults alone did not suffice: 268 seeds produced no `RequestFork`, `AdvanceRequested` or `Unfollow`. So each corpus also
  has every kind with all fields zero, found by decoding each pair of variant indexes. That includes future messages.
- `clients` mutates the handle of a fifth of its resume tokens, and requires an answer.

Temporary counters showed what the first 61 seeds reach. Their corpora had 13,641 `AppendWhenStored`, 25,826 `PartsStored`
between log servers, 882 `Partitions` and 14 `SnapshotChanges`. The decoder accepted 91,957 mutated compressed frames.

Ten minutes each at `35ddc0e`, from seed 1,000,000, in the same profile on a busy 32-vCPU machine. No seed failed.

| Target | Seeds | Inputs |
| --- | ---: | ---: |
| `frames` | 486 | 243M |
| `rows` | 11,068 | 221M |
| `values` | 11,907 | 238M |
| `log-files` | 3,193 | 12,772 restarts |
| `clients` | 7,473 | 1.3M |

## Defects

Reading found all four, and the first fuzzer none. Each has a test that failed before its fix.

1. **A double parameter could be bound as its neighbor.** serde_json parses floats approximately unless `float_roundtrip`
   is on. An equality or a keyset bound could then select other rows. The feature is now on.
2. **A gateway panicked when it bound a query again.** It stores parameters and claims as text, with sorted keys.
   serde_json treats a first key `$serde_json::private::RawValue` specially, so an object that it had accepted in another
   order no longer parsed. A jsonb parameter and a token refresh were enough. Such input now gets an error.
3. **A resume from timeline 0 was never answered.** Its read from the log lay outside the range of versions that the
   engine searched, so the fetch stayed queued. It is now reset as `unknown_history`. The fuzzer had sent such tokens, but
   did not require an answer. It now does, and finds the defect in 7 of 221 seeds if the fix is removed.
4. **Resumes from versions that do not exist delayed other clients.** Each held one of a link's 128 fetch slots until the
   engine asked the log, after 250 ms. Behind 1,000 of them, a first result took 1.15 s in the simulation. With a first
   request after 20 ms it takes 0.3 s. The slots are shared, and are now handed out in rounds per partition
   ([recovery-under-load.md](recovery-under-load.md)).

A wrong guess: JSON nested in the strings of that reserved key looked like a way past the parser's depth limit, and to a
stack overflow before authentication. The library refuses that nesting.

## Not fuzzed

WebSocket and HTTP framing, the link handshake, gossip, backup files, SQL text and PostgreSQL's replication stream.
Mutated node messages are decoded, but not delivered to a state machine. Damaged log files keep their old checksums.

## Runs after the record files

Ten minutes each at `8fbafc3`, from seed 2,000,000, on a busy machine. No seed failed: `frames` had 218M inputs, `rows` 171M, `values` 193M,
`clients` 1.2M, `log-files` 11,228, and `log-entries` 3.8M.
