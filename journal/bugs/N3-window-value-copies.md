# N3: `first_value` copied its value outside every limit

**Found by** an independent model that tested the disk stores and the new operators.

**Symptom.** One value of 900 kB in a partition of 40,000 rows took both engines beyond 4 GiB.

**Cause.** The running state of each row held its own copy, also for a running `min` or `max`. Only the later phase that
emits results counts bytes.

**Fix.** The states share the value, so the view reaches the counted limit and ends alone.

**Tests.** `share_a_value_between_the_states_of_consecutive_rows` in `dataflow`.

**Cost.** One allocation per new extreme.
