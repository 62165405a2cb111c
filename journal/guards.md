# Guards that are safe by construction

**Problem.** A guard and its query read the same parameters, but nothing made them read them alike. `check` searched for unsafe
patterns, in 900 lines. Each round of fixes left a leak ([N135](bugs/N135-optional-and-list-parameters.md),
[N812](bugs/N812-guards-that-resemble-a-full-test.md), [N1012](bugs/N1012-weak-case-conditions.md)) or refused a correct guard
([N241](bugs/N241-correct-guards-refused.md), [N980](bugs/N980-sound-alternatives-are-refused.md)). Five forms still leaked at `0a24ba4`.

| Option | Outcome |
| --- | --- |
| Recognize more patterns | Failed, as above: whether a condition tests every element depends on its meaning, not on its form |
| Refuse guarded arrays | Not built. Lists of projects are common, and would all need `with`, which checks nothing |
| Rewrite the guard's plan to loop over the elements | Not built. One view per subscription, but each distinct array has its own, and the planner gains a special case |
| One view of the guard per element | Chosen. No analysis of the guard, and arrays that overlap share views |

**Design.** Three rules, in `crates/sql/src/guard`:

1. A guard selects only constants. One that does not is refused itself, so a stored one discloses no column ([X9](bugs/X9-guard-columns.md)).
2. The query uses a guarded parameter as a key. The check reads the bound statement, so a new optimizer cannot change what is accepted.
3. The guard must pass for the array, and for each element alone. With rule 2, an array reads only keys that the client could read one by one.

Several arrays need every combination: with `[1, 2]` and `[3, 4]`, grants of (1, 3) and (2, 4) cover each element, but the query also reads (1, 4).
The element views are further cursors of the subscription, so revocations, resumes, one-shot queries, deploys and rewinds take the existing path.

Rule 2 allows a second use that reads only the keyed table, such as `ORDER BY array_position(:ids, id)`. Otherwise that query would need
`with :ids`, which also turns off rule 3. The compared column must not depend on a parameter, or `project_id + :shift = :id` would pass.

The checks that a guard can be empty, and that each of its parameters reaches a condition, remain. They catch mistakes, and the rules do not rely on them.

**Cost.** An array of n distinct elements takes n + 1 guard views. So a subscription has at most 256 elements, which is the default number of
subscriptions per connection, and a connection 1,024. A guard without an array still takes one view. Some correct guards now need `SELECT 1` or `with`.

**Not checked.** Whether the guard's condition and the joins are the intended ones. That includes a guard that casts or folds the key.

## Tests by an independent model

**Held.** Element guards on a cluster with 2 engines, 2 gateways and 24 clients, through 95 deploys, 110 rewinds, 32 kills, about 3,000 token
refreshes, resumes and a default array. Each of 37,774 results had the rows of its version, and a membership for every element at that version.

**Broke.** Rule 2 took a key on one table for a key of the whole join. Sixteen forms were accepted that read another table freely, such as
`JOIN issues i ON i.id = :issue`, `ON project_id = p.id OR :all`, an uncorrelated `EXISTS`, and `lag` below the key condition.

| Option | Outcome |
| --- | --- |
| Require an equality for each join | Not built. It refuses ranges, prefixes and `OR project_id IS NULL` |
| Require a connected graph of conditions | Not built. An outer join's `ON` connects its left side without restricting it |
| Follow each condition only to the tables that it restricts, and only if no unguarded parameter can change it | Chosen (`guard/joins.rs`) |

It refuses none of 57 application queries that were given a guard on their first key. It does refuse a cross join with a table of settings, which
has the form of a forgotten join. The first version also refused `NOT IN`, whose test for NULL is an uncorrelated copy of the subquery.
The test is `refuse_a_table_that_is_not_joined_to_the_guarded_rows`.
