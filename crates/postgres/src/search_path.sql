-- A query: the names of the schemas that PostgreSQL searches for a table, with their ranks. A schema need not exist.
--
-- `current_schemas` and `pg_table_is_visible` use caches, which can be older or newer than the statement's snapshot.
(SELECT DISTINCT ON (name) name, rank FROM (
    SELECT CASE name WHEN '$user' THEN current_user ELSE name::name END, rank
    FROM regexp_matches(current_setting('search_path'), '"((?:[^"]|"")*)"|([^,\s]+)', 'g') WITH ORDINALITY item (parts, rank),
        coalesce(replace(parts[1], '""', '"'), lower(parts[2] COLLATE "C")) name
    -- It comes first unless it is listed.
    UNION ALL SELECT 'pg_catalog', 0) entries (name, rank)
ORDER BY name, rank = 0, rank)
