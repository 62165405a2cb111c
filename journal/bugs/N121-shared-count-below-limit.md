# N121: a shared count below a `LIMIT` made a bulk insert quadratic

**Found by** an independent model that tested the fix of H12.

**Symptom.** The top 10 of 1,000 rows were ordered by `points / (SELECT count(*) ...)`. A load of 10,000 rows was delivered after 40 s,
and after 0.3 s without the outer `LIMIT`. Memory stayed bounded.

**Cause.** `has_repetitive_output` measures only the final output, so an operator that absorbs the changes hid them.

**Fix.** A lane also restarts once the operators' work for a record exceeds four evaluations of its views, beyond a constant and one pass over the
rows that the record adds or removes. It then computes the views at the end of the record, as for [H12](H12-shared-count.md).

**Test.** `bound_the_work_of_a_record_whose_changes_of_a_shared_count_are_absorbed` in `dataflow`.

**Cost.** A record that crosses the threshold just before its end pays for one more evaluation. The first version of the fix
caused [N240](N240-outdated-estimate.md).
