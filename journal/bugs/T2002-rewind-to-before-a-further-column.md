# T2002: a rewind to before a further column loads its input again

**Found by** an independent model that tested deploys. It is open, and also in `540a432`.

**Symptom.** A deploy read a further column, and a rewind of 6 to 18 s went back to just before it. An unchanged query was `stale` for 3 to 4 s, with 1.5M to 2M rows in its partition.

**Cause.** The [replacement](../further-columns.md#design) of a base discards the history and the bases before it, whose rows lack the column. So nothing reaches the fork.

**State.** Keeping the earlier base until it expires would avoid the load, for twice the disk space and a second widening. With PostgreSQL, a fork copies all tables anyway.

**Test.** The expected failure `load_no_input_for_a_rewind_to_before_a_further_column` in `crates/simulation`.
