# Reviewing the code

## Problem

Each crate had been reviewed with its own changes. This review read the finished code as a whole, for logic that is
written twice, dead code, wrong dependencies and vocabulary. It read `progress`, `protocol`, `sql`, `monitor`, `backup`,
`simulation`, `test-network`, the binary with its tests except those of PostgreSQL, the client library and the scripts.
The other crates got only searches: for repeated runs of six lines, unused public items and unused dependencies.

## Wrong results and lost data

| Defect | Evidence | Entry |
| --- | --- | --- |
| After a restore, a rewind to a position of the backup emptied the database | In the process test, a client went from 70 rows to 0 | [backup.md](backup.md) |
| Eleven kinds of SQL were accepted with a result, a type or a name other than PostgreSQL's | Comparison with PostgreSQL | [differential-testing.md](differential-testing.md) |
| `/* allow: NAME */` was an ordinary comment, so the query had no guard | Reading. It is now refused, as a misspelled annotation is | |

The first two had the same cause: a generator or a test covered each feature, and none covered what lay between them. No
test rewound a restored log, and no generated query left its grouping to the parser.

## Removed

- Three launchers of `livejoin up` in the tests, which are now one.
- The validation of a row against its table in `data`, which only its own test called.
- A second function that escapes control characters, a second copy of the lag threshold, and one of the role names.
- The unused `proptest` dependency, a dependency of `monitor` that only its tests use, and four unused exports of `sql`.
- The second job of `sql/src/tokens.rs`. Running the parser is now `parser.rs`.

The shell scripts, the dashboard's JavaScript, the comparison benchmark and the two optional features of `dataflow` were
not linted or built in CI. They are now.

## Left

| What | Why |
| --- | --- |
| `load`, `history` and `simulation` each apply deltas and decode results by themselves | A checker that shares the product's code shares its bugs |
| `Item::list_inputs` and `list_inputs_mut` | Rust cannot abstract over mutability without a macro |
| `ClientOptions` repeats three options of `NodeOptions` | Their help texts differ |
| The launcher in `tests/cli.rs` | It tests the supervisor's own start, signals and death |
| Methods such as `Manifest::read` and `Application::compile` | The type is the noun |
| The binary takes its protocol client from `load` | The dependency points the right way, and a further crate would remove no code |
| `experiments/result-rebuild.patch` no longer applies | The code that it changed was replaced. Its header says so |
| The takeover by a standby in `primary` and `postgres` (13 lines), and two similar passages in `dataflow` | Those files were being changed for speed |

## The checker's tests after `REWRITTEN_POSITION_MIN`

The proxy in `crates/livejoin/tests/bench.rs` now corrupts only updates from position 20 on. A second reader, who wrote
neither the test nor the change, found it as strict as before:

- No assertion, timeout, workload or seed changed.
- Four tests require that corruption is detected. They now get a subset of the earlier corruptions, still most of a run
  of about 120 commits, so each can only be harder to pass. If the proxy corrupted nothing, they would fail.
- `detect_withheld_updates` starts at position 50, and `accept_unmodified_output` changes nothing. Neither is affected.
- No test covers a failed check while the tabs open, and none did before: that case ended without a report, and failed
  the test by accident.
