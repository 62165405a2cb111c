# Small updates of a row with a large TOAST value never commit

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
300 updates of a row of 4 MiB stopped the source.

**Cause.** A batch was limited by the bytes of its messages, which omit unchanged values. Its record had every whole row.

**Fix.** A batch is split between commits after 8 MiB of output, and continues once the log has capacity.

**Test.** `follow_many_small_updates_of_a_row_with_a_large_unchanged_value`.

**Cost and limits.** Each update still writes the whole row to the log.
