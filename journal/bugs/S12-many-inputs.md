# S12: a cold start with 200 tables of 10,000 partitions (partly fixed)

**Found by** a stress case, in which `76a3214` was not ready after 240 s, although all tables were empty.

**Symptom.** At `93d6a6c`, the case was stopped at its limit of 8,000 MiB for all nodes. One run each, with one query per table,
10,000 partitions and five busy cores:

| Code | Tables | Ready after | Memory per engine | Memory of all nodes |
| --- | ---: | ---: | ---: | ---: |
| `93d6a6c` | 50 | 8.5 s | 850 MiB | |
| `93d6a6c` | 100 | 21 s | 1,580 MiB | 5,100 MiB |
| `93d6a6c` | 200 | Not reached | | Over 8,000 MiB |
| With the fix | 200 | 45 s, and 54 s in a second run | 1,420 MiB | 6,200 MiB |

**Cause.** An engine loads and keeps one input per table and partition, also if it is empty. Over half of its 1.6 KiB was the arrangement,
with its indexes and its residency. A CPU profile showed no dominant function besides the kernel's clearing of new pages.

**Fix.** A stream whose load leaves no row in memory keeps only its layout, its versions and whether its base is complete. Its first change
or reader creates the same arrangement as before, with the indexes of the current application.

**Remaining.** The time and memory still grow with tables × partitions. Each empty stream takes about 700 bytes on an engine and on a standby
primary, and 330 on a log server. With somewhat more than two million streams, a start on these cores would again exceed 60 s. Following ranges of streams
would remove that, and needs another reader protocol.

**Test.** `create_no_arrangement_for_an_empty_stream_before_its_first_use`. `bound_the_loads_of_an_empty_database_with_many_partitions`
in `crates/simulation` is the expected failure of what remains. It counts the loaded inputs, and not the time.

**Cost.** One more lookup and a few allocations at the first use of a stream.
