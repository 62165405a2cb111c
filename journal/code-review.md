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
| A guard that one element of an array satisfies was accepted if its plan had any grouping, window or outer join, or if the array appeared outside `ANY` | All 27 such guards of a new test compiled. The check now derives whether one more element can remove the guard's row, and refuses what it cannot derive | |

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

## Second review: the changes for speed and recovery

An independent review read every change after `038f3b5` to `engine`, `gateway`, `reader`, `dataflow`, `data`,
`allocator`, `writer`, `primary`, `log` and `cluster`, against the seven guarantees. The verdicts below rest on reading,
and on 3,000 new seeds (700,000 to 702,999), none of which failed. The unsafe code was read, not run under Miri.

| Defect | Evidence | Fix |
| --- | --- | --- |
| An engine panicked. A fetch that crossed a rewind's `Ended` opened the same subscriber again. The release of the detached subscriber, 10 s later, removed both, so the link named a dropped view | A scenario in `simulation/tests/rewind.rs`. It needs a gateway that is paused or cut off for 10 s | A release skips a subscriber that is open again |
| An application without a confined scan, which includes any without `livejoin.toml`, had an empty partition report. Gateways waited 2 s for a recovering engine | Three kills of the only engine of `livejoin up`: first answer after 2.02 to 2.07 s, and 0.53 to 0.58 s with the fix | Such a partition has the worst state of its queries' tables |

The simulation could not find the second one, because its application is always partitioned.

| Change | Why it holds |
| --- | --- |
| A rewind as inverse changes | A view is detached if it changed above the fork, or when it changes at or below it. Discarded updates and their inverse share one position, so no read falls between them, also after compaction or a second fork |
| One log read for many versions | A commit has one change per stream and key, so merging the repeats of a retry leaves the same rows |
| Records appended on the replicas' reports | Pending parts are kept by record index whatever their epoch, so a matching digest from an earlier writer still names a stored copy. A report ends with its link |
| Omitted Raft acknowledgements | A voter omits only exact repeats, and each tick clears the filter |
| Link threads, paced and deferred loads | Each queue has a bound, and each wait has a deadline or ends with a message |
| Equality on encoded values, and NULL in indexes | Both operands have one type, types with several spellings are excluded, and no lookup's key contains NULL |
| The row allocator and the row formats | Rows cannot leave their thread, and each format gives back the size that was allocated |

Left: a log read evaluates with the application that was current at its start. If a query is dropped and deployed again
during one read, a resume that joins the read gets a reset that it does not need. This was found by reading only.

### Existing tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| `send_no_more_progress_messages_for_more_streams` | Tabs have fixed gateways, after the test failed with random ones | As strict. Limits, seed and commits are the same, and the two runs now differ only in their streams. It also passes on seeds 2 to 6, with message counts within 1% |
| `undo_discarded_changes_and_keep_the_older_history` | Expects an inverse delta instead of an ended view | Stricter on results, but it had lost its check of the history's bytes. It now requires 0 bytes after compaction |
| `require_hello_first_and_in_time` | A late hello gives `unavailable` | As strict; the behavior changed |
| The client's test of reconnect delays | Each delay occurs once per gateway | As strict: the same exact values, for 12 attempts instead of 6 |
| The order of `FetchQueue` | Expects turns of 2:1:1 instead of strict priority | As strict: an exact order of the new behavior |
| `validate_rows_against_the_table` | Removed with its function | No product code called that function |
| The purge delay of the allocator | Moved to `allocator` | Unchanged |
| `cluster/tests/runtime.rs` | The link tests also run with link threads | Stricter |
| The tests of faults in PostgreSQL and of a restore | Added checks | Stricter |
| The launchers in `bench.rs`, `guarantees.rs`, `gateway_sockets.rs` and `postgres` | Shared functions | The same assertions, timeouts and faults |
| The recorder of `history` | Can drop destroyed gateways from its list | Off by default, and the checker is unchanged |

All other edits of tests only follow a rename or a new field.

### Planted bugs

Two patches had gone stale. One still applied, with fuzz and in the wrong function, so the script did not compile. Both
were updated, and the simulation finds all 11 bugs within 300 seeds. Three bugs of the log fail in only 1 to 3
of them, so a later change of the random stream can hide one at that seed count.

## Changed fault tests since `76a3214`

A reader who wrote none of the changes compared the existing tests of `gateway`, `log`, `simulation`, `livejoin` and the TypeScript
client with that commit.

| Test | Change | Finding |
| --- | --- | --- |
| `retry_a_periodic_update_that_was_due_while_no_engine_was_reachable` | Five outages of 1.2 s instead of one of 13 s | Needed, since a longer outage now closes the connection. It still fails if the gateway reschedules the update while it has no frontier |
| `retry_a_periodic_update_that_was_due_during_a_short_stall` | Counted only updates | Weaker. It again requires the exact messages |
| The gateway's random schedules | Accepted a close for isolation in every schedule | Weaker. They now accept it only after every engine was faulty at once |
| The log's random schedules | Three more kinds of fault, and scrubbing | The same steps and checks. Each old fault is drawn 10 times in 13 as often |
| `rewrite_inserted_rows_only_once_they_are_deleted` | Waits for a compaction job instead of compacted bytes | The same assertions |
| `commit_with_delayed_visibility` | The stream may pass the commit, and the query may not | Follows the new behavior. It tests the query once instead of at each poll, and the recorder checks every result |
| Tests of migrations | Expect a copy of one table or nothing, instead of a reload | As strict. The removed steps for large transactions are in `migrations.rs` |
| `deliver_the_same_values_from_the_snapshot_and_the_stream` | Selects `ratio` instead of `ratio::text` | Needed: the cast is refused under its `extra_float_digits` |
| `name_each_missing_setting_and_privilege` | Expects the refusal of row level security instead of `BYPASSRLS` | Follows the new behavior. `report_every_problem_in_one_run` expects `BYPASSRLS` |
| Two tests of the gateway's JSON parser | Removed | Parameters are no longer parsed by it. `values.rs` has the reserved key and one double, where there were 999 |
| The client's test of a silent connection | Probes after 5 s instead of 30 s | As strict, at the new times |

All other edits follow a rename, a new field or a raised limit.
