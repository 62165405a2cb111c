# The scans of a subquery held keys that no limit counted

**Found by** an independent model that tested the engine, as a lead.

**Symptom.** A correlated `NOT EXISTS` compared a column with an outer value of 100 kB. The engine reached 2.3 GB before the limit
on intermediate rows ended the view, twice as much as other queries.

**Cause.** The limit counted the outer values of each evaluation, but not the copy that each of its scans keeps as its key.

**Fix.** A scan counts its key too.

**Test.** `count_the_copy_of_a_long_key_in_each_scan_of_a_subquery` in `dataflow`.

**Cost.** A view with keys of 256 bytes or more reaches the limit sooner.
