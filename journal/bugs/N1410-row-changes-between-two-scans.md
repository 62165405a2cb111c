# N1410: a view kept the old version of a row whose unreadable value became readable

**Found by** the dataflow's seeded schedules, after a new kind of action had changed them. The seeds in CI had not reached it.

**Symptom.** A query bounds a column that can fail, as `title > :title OR (:title IS NULL AND priority = 1)` does with an unreadable `priority`, and shows a row although that value is
unreadable. A commit then makes the value readable. The view missed that commit's other changes of the row.

**Cause.** The rows in which a bounded value fails have a scan of their own, and a row has the same id in both scans. The first scan received each batch of updates before the second,
so the row's insert preceded its retraction, and the two cancelled.

**Fix.** Both scans receive each update together, and the one that has the old row goes first.

**Test.** `update_a_row_whose_bounded_value_becomes_readable_or_unreadable` in `crates/dataflow`. It was not repeated on a cluster.

**Cost.** One more test of the old row per update, only in plans with such a scan.
