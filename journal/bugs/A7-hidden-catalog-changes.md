# A7: three catalog changes gave wrong rows

**Found** by an independent model that tested suspected bugs.
A table shadowed another between two checks, a child existed in a session without `track_counts`, or the role's `search_path` changed. Each gave
about 20 wrong results. The first two leave no visible catalog row, and the third was seen only by the probe every 5 s.

## A child, and the role's path

The slot's `catalog_xmin` keeps deleted catalog rows in their indexes, and a scan counts the entries that it visits. A table is copied when its row has changed and
`pg_inherits` has a hidden entry for it. That needs `track_counts` in the source's own session. Each catalog check also hashes the role's settings in `pg_db_role_setting`.

**Tests.** `copy_after_an_inheritance_child_of_a_session_without_statistics`, `refuse_a_role_that_cannot_turn_statistics_on` and
`deliver_no_commit_under_the_former_search_path_of_the_role`.

## A shadowed table

| Option | Outcome |
| --- | --- |
| Count the hidden index entries with the table's name | Released. An equal count hid a second shadowing if an older entry was vacuumed meanwhile |
| Distrust the count whenever the horizon advances | [Copied the table without end](N971-lagging-slot-repeats-copies.md) beside a lagging slot. Trusting it after one copy left the bug open |
| Take a miss in another connection's catalog cache for a shadowing | Reverted. Unrelated DDL empties the cache (N415), and the connection left none for the copy (N416) |
| Require a qualified name where an existing schema precedes the table's | Not built. The schema `$user` of the default path can be created and dropped too, so the detection would stay |
| Bind the name to its schema at the deploy | Chosen. A new table then changes no query, so there is nothing to detect |

The deployed schema already stored each table's schema. It now also has the role's `search_path`. A name is resolved again by a deploy, by a change of that
path, or when its schema no longer has such a table; each of those leaves a trace. A view in PostgreSQL ignores a shadowing table too.

This deletes the probe of names, the horizon and the bounds of the counts, and [about a quarter](E3-new-overload.md) of each check's CPU time.

**Test.** `keep_the_schema_of_a_table_name_until_the_next_deploy`, through a migration, a restart and a reload.

**Cost.** A table that is meant to shadow another needs a deploy. Until then, `check`, which `up` also runs, analyzes the query against the shadowing table. The test for overloads did so too, and could miss a refusal; it now qualifies each table with its deployed schema.

## Tests by an independent model

**Held.** Deploys that rebind the parent and then the child of a routing, under an open subscription. A restart of `up` while a shadowing table does not fit
the query. In that state a new overload refuses nothing, and the query keeps its deployed function, as a view does.

**Broke.** A table was renamed and renamed back while a later schema of the path had one with its name. The name was bound to that other table until the next
deploy, unlike in any query or view of PostgreSQL. Failing the query during the absence would also fail a `SET SCHEMA` within the path. So the schema keeps the
deployed binding in `absent_table_schemas`, and only then does each catalog check look for the table's return. The test is
`return_to_the_deployed_schema_of_a_table_name_after_an_absence`.
