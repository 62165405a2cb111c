# N706: after a large row was deleted, a deploy resets unchanged queries

**Found** by an independent model that tested the PostgreSQL source.
A row above 120 MiB was inserted and deleted. A later deploy read a further column of its table, and reset an unchanged query.

**Cause.** Since [N526](N526-omitted-value-after-a-rollback.md), a copy counted as another table if the old one had ever omitted a value.

**Fix.** A copy that has all the old columns and omits no value continues the old table, whose rows then fit too.

**Test.** `keep_an_unchanged_query_through_a_deploy_after_a_large_row_was_deleted`.

**Limit.** The deploy still resets them if such a row exists during the copy, or if it also stops reading a column.
