# S12: a cold start with 200 tables of 10,000 partitions (open)

**Found by** a stress case, in which `76a3214` was not ready after 240 s, although all tables were empty.

**Symptom.** One run each at `93d6a6c`, with one query per table, 10,000 partitions and five busy cores:

| Tables | Ready after | Memory |
| ---: | ---: | --- |
| 20 | 3.3 s | 380 MiB per engine |
| 50 | 8.5 s | 820 to 900 MiB per engine |
| 200 | Not reached | The run was stopped at its limit of 8,000 MiB for all nodes |

**Cause.** An engine loads and keeps one input per table and partition, also if it is empty. The time and memory were not profiled.

**Fix.** None was tried.

**Test.** `bound_the_loads_of_an_empty_database_with_many_partitions` in `crates/simulation` is the expected failure. It counts the
loaded bytes, and not the time.
