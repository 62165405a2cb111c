# N4: a long sort key blocked both engines

**Found by** an independent model that tested the disk stores and the new operators.

**Symptom.** One view sorted 40,000 comments by their issue's title of 500 kB. Another team had no answer for over 3 s.

**Cause.** A sort or partition key counted as one row of work whatever its size, and a join repeats one stored value for many
rows.

**Fix.** Key bytes count as work in limits, windows and results, so those steps yield. The view itself remains slow.

**Tests.** `sort_by_a_long_joined_key_in_many_steps` in `dataflow`.

**Cost.** One read of the sort columns' lengths per changed row.
