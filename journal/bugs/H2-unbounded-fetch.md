# H2: a snapshot of growing rows never ends

**Found** by an independent model that tested the PostgreSQL source.
With 20,000 long rows after short ones, one fetch and one record held 1.1 GB, and each source lost its lease on it.

**Cause.** A `FETCH` counts rows, and its count followed from the previous rows' size.

**Fix.** The source reads the answer to a `FETCH` in parts of 4 MiB, each of which is one step, for snapshots and for copies of single tables.
The rest waits in the socket. A long step also [keeps the lease](H1-long-step-loses-lease.md).

**Test.** `bound_the_bytes_of_a_fetch_when_long_rows_follow_short_ones`.

**Cost.** A copy notices a migration that waits for it only between two `FETCH` statements, as before.
