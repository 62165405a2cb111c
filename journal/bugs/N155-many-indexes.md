# N155: a deploy of thousands of queries blocked every engine

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a deploy of 4,000 pages that differ in a constant, an unchanged query waited for 32 s.

**Cause.** Each page has a filtered index. Each of 1,024 partitions compared all its indexes with all definitions, and that counted as one row of work.

**Fix.** The definitions are looked up by hash, and each index counts as work, so a step yields between partitions.

**Test.** `count_the_indexes_of_a_deploy_as_work` in `dataflow`.

**Cost.** None. Every index still takes memory in every partition, and time for each changed row.
