# T704: two remainders of T406 and T407

**Found by** an independent model that tested the fixes of guards and clients.

**A stall.** `SELECT json_agg(x) FROM (SELECT list_ids() AS id) x` has the JSON key `item_id` in `540a432`, and `id` now. The key is a literal of the plan, so a new engine and an old gateway disagreed,
and the tab was `stale` until that gateway was upgraded. The query is now [refused until the finalization](T2802-deploy-unreadable-after-rollback.md). The test is `keep_the_json_key_of_a_set_function_until_the_upgrade_is_finalized`.

**A refusal.** `sum(v * rate())` was refused if the body of `rate` had `ORDER BY` and only the implicit `LIMIT 1`. A function's first row now counts as unsorted.
The test is `accept_a_sum_of_floats_with_the_first_row_of_a_sorted_function`.
