# A6: a primary key that is not valid merges rows

**Found** by an independent model that tested field use. After `ALTER TABLE ONLY ... ADD PRIMARY KEY`, a partition without the key had two rows
with equal values, and the result had one.

**Cause.** The catalog query ignored `indisvalid`.

**Fix.** Such a key counts as missing, so the table's queries are refused until every partition has it.

**Test.** `refuse_a_primary_key_that_a_partition_lacks`.

**Cost.** None.
