# Test tiers and the duration of CI

**Problem.** CI took 22 minutes on an idle 32-core machine, and no subset of the tests was quick enough to run after each edit.

| Step of that run | Seconds |
| --- | --- |
| Linters | 225 |
| Building the tests | 152 |
| Deterministic integration tests, one binary at a time | about 400 |
| Unit tests, and tests in real time | about 350 |
| TypeScript | 48 |
| PostgreSQL 18 | 86, of which one test took 78 |

**Deterministic tests.** `cargo test` runs one binary at a time, and most binaries end with one long test on one core: 83 s in `seeds`, 61 s in `in_process`,
43 s in `progress`.

- Merging the 23 binaries of `simulation` would overlap only their 205 s, and change every `--test NAME` in the docs.
- Running everything with nextest would put tests with deadlines on a saturated machine, and start a PostgreSQL server for each test that now shares one.
- **Chosen:** nextest runs the deterministic integration tests together, the longest first. Their results do not depend on the load. The others keep `cargo test`
  and its concurrency. One filter and its complement select the two sets, so no test can be in neither.

**PostgreSQL 18.** The test waited for the standby's slot synchronization worker, whose sleep doubles to 30 s while nothing changes. `pg_reload_conf()` wakes it. The test
then took 20 s, on three cores of a shared machine.

**The quick tier** is a list of exclusions, so a new test is in it by default. Of 1,057 candidate tests, 36 took over 3 s, nearly all of them random fault or property tests.
Without those, the log's simulation and PostgreSQL, 866 tests took 29 s on three cores of a shared machine.
