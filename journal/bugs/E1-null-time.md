# E1: `now()` was NULL after a rewind

**Symptom.** After a rewind to before the deploy of the first query that reads the time, the clock had no row. A banned user then passed
`NOT EXISTS (... expires_at > now())`. If an earlier release had read the time, the row was as old as that release instead.

**Cause.** A fork keeps the application but undoes the ticks.

| Option | Judgment |
| --- | --- |
| No result at a version without a tick, and a tick after each fork | Gateways decide from the delta of a fork whom they reset, so a view cannot skip that version. Every view of the time would get a reset |
| Write the time in every commit | One more part in each record of every application, and position 0 and older logs still have no row |
| **The application holds a time for versions without the row** | Chosen. It survives forks as the queries do, so every version has a time |

**Fix.** A deploy stores `initial_time_us` while any query reads the time, and keeps the value for as long. The first commit without a reader deletes
the row, so a row is never older than the rows beside it.

**Limit.** An application of an older build gets the value with its next deploy. After an upgrade the simulated primary deploys before its first fork.

**Tests.** `use_the_initial_time_of_the_application_while_the_clock_has_no_row` in `crates/dataflow`, and
`delete_the_time_with_the_first_commit_after_its_last_reader` in `crates/primary`. The simulation asserts the value at each deploy.
