-- Returns a JSON object with the `HiddenEntries` of each of the tables :table_ids, by id.
--
-- Each count is the number of index entries that a scan has visited, without its visible rows.
WITH path AS MATERIALIZED
:search_path,
tables AS MATERIALIZED (
    SELECT c.oid AS id, relname AS table_name, ARRAY(
        SELECT name FROM path WHERE name <> 'pg_catalog' AND rank < (SELECT rank FROM path WHERE name = nspname)
    ) AS schema_names
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY(:table_ids))
SELECT coalesce(json_object_agg(id, json_build_object(
    'child_count', greatest(0, -pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass)
        - (SELECT count(*) FROM pg_inherits WHERE inhparent = id)
        + pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass)),
    'name_count', greatest(0, -(:name_entry_count) - (
        SELECT coalesce(sum(1 + (SELECT count(*) FROM pg_class WHERE relnamespace = n.oid AND relname = table_name)), 0)
        FROM pg_namespace n WHERE nspname = ANY(schema_names)
    ) + (:name_entry_count)))), '{}')
FROM tables
