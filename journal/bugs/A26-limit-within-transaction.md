# A26: a view within its limits ended with `result_too_large`

**Found by** an independent model that tested the engine.

**Symptom.** One transaction shrank one side of a join and grew the other, or changed every value of a result of 15.3 MiB.

**Cause.** The row limit was tested on a half-applied record. The byte limit was tested on the delta, which also holds column
numbers.

**Fix.** A view that exceeds the row limit within a record loses its operator state, and is evaluated again once the inputs
are at the new version, as after a skip. Only that evaluation can fail it. The byte check counts only the new values, which
are a lower bound on the result. As a check of the restart, a temporary patch forced it at arbitrary points of every record:
all comparisons with the reference and with PostgreSQL still passed.

**Tests.** `keep_a_view_that_exceeds_the_row_limit_only_within_a_record` and
`keep_a_result_at_the_byte_limit_when_every_value_changes` in `dataflow`.

**Cost.** A view that really crosses the row limit in one large record reaches it twice before it fails.
