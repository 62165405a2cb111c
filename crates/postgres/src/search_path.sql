-- A query: the names of the schemas that the role's sessions search for a table, with their ranks. A schema need not exist.
--
-- `current_schemas` and `pg_table_is_visible` use caches, which can be older or newer than the statement's snapshot.
(SELECT DISTINCT ON (name) name, rank FROM (
    SELECT CASE name WHEN '$user' THEN current_user ELSE name::name END, rank
    FROM (SELECT reset_val FROM pg_settings WHERE name = 'search_path') setting,
        regexp_matches(reset_val, '"((?:[^"]|"")*)"|([^,\s]+)', 'g') WITH ORDINALITY item (parts, rank),
        coalesce(replace(parts[1], '""', '"'), lower(parts[2] COLLATE "C")) name
    -- It comes first unless it is listed.
    UNION ALL SELECT 'pg_catalog', 0) entries (name, rank)
ORDER BY name, rank = 0, rank)
