# H10: the values that a subquery reads were copied outside every limit

**Found by** an independent model that tested SQL.

**Symptom.** A page with 6,000 ids in a correlated `= ANY` aborted both engines.

**Cause.** A general join stores the outer values and the parameters that its right side reads, once per distinct binding. No limit
counted those bytes. The script stopped failing once a page read only its own rows, but the cause remained without a `LIMIT`, and for a
long value of a joined row.

**Fix.** Every full 256 bytes of a binding count as an intermediate row, and as a row of work. So the step yields, and only that view
fails, with `result_too_large`. Groups and recursions already counted their copies; window partitions and join keys store only a hash.

**Test.** `charge_a_view_for_each_copy_of_a_long_joined_value` in `dataflow`.

**Cost.** A view whose bindings take about 1 GB fails, also on an engine that has the memory. Parameters are still copied, not shared.
