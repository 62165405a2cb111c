# N562: `DROP NOT NULL` resets some queries (open)

**Found by** an independent model that tested the clients.

**Symptom.** After the migration, a query with `PARTITION BY` on that column was reset as `expired`. Its rows were right, and had new keys. `DISTINCT
ON`, `NOT IN` and a new enum label can do the same.

**Cause.** The fingerprint omits constraints, so that a migration resets nobody. But the planner uses them, and row keys follow the plan.

**Fix.** None was built. A planner that ignores `NOT NULL` would keep the keys, but would read whole partitions for good where it now reads pages.
That is worse than one reset. Leaving the number of a union's first branch out of its row keys would keep them for one nullable column, but
keys of nested unions would collide.

**Test.** The expected failure `keep_a_window_query_when_its_partition_column_becomes_nullable`.
