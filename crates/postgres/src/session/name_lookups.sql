-- Looks up the names of the tables :table_ids in the schemas that precede theirs, through the backend's catalog cache.
-- Returns whether that has scanned a catalog.
WITH path AS MATERIALIZED
:search_path,
names AS MATERIALIZED (
    SELECT quote_ident(name) AS schema_name, quote_ident(relname) AS table_name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, path
    WHERE c.oid = ANY(:table_ids) AND name <> 'pg_catalog' AND rank < (SELECT rank FROM path WHERE name = nspname))
SELECT to_json(coalesce(sum(-(:scan_count)
    + 0 * num_nulls(CASE WHEN has_schema_privilege(to_regnamespace(schema_name), 'USAGE')
        THEN to_regclass(schema_name || '.' || table_name) END)
    + (:scan_count)), 0) > 0)
FROM names
