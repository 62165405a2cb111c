-- Describes as `Definitions` the views, functions and restrictions whose names are among :words, for the role :role.
-- `definition_items.sql` watches the catalog rows that it reads.
WITH word (word) AS (
    SELECT json_array_elements_text(:words)
), path AS (
    SELECT n.oid, rank FROM :search_path path JOIN pg_namespace n ON nspname = path.name
), relation AS (
    SELECT c.*, json_build_object(
            'schema', nspname, 'name', relname, 'is_visible', is_visible,
            'key', CASE WHEN is_visible THEN relname ELSE format('%I.%I', nspname, relname) END) AS name,
        CASE WHEN relkind = 'v' AND NOT EXISTS (
            SELECT FROM pg_options_to_table(reloptions)
            WHERE CASE option_name WHEN 'security_invoker' THEN option_value::boolean END
        ) THEN pg_get_userbyid(relowner) END AS view_owner
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
        SELECT c.oid IS NOT DISTINCT FROM (
            SELECT other.oid FROM pg_class other JOIN path ON path.oid = other.relnamespace
            WHERE other.relname = c.relname ORDER BY rank LIMIT 1) AS is_visible) visibility
    WHERE relkind IN ('r', 'p', 'v') AND c.oid >= 16384 AND relpersistence <> 't' AND NOT relispartition
        AND array_remove(regexp_split_to_array(lower(relname::text COLLATE "C"), '[^a-z0-9_]'), '') <@ ARRAY(TABLE word)
), function AS (
    SELECT p.*, nspname, lanname, CASE WHEN prosecdef THEN pg_get_userbyid(proowner) END AS owner
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND prokind = 'f'
        AND array_remove(regexp_split_to_array(lower(proname::text COLLATE "C"), '[^a-z0-9_]'), '') <@ ARRAY(TABLE word)
), role AS (
    SELECT * FROM pg_roles WHERE :role IS NOT NULL
        AND rolname IN (SELECT :role UNION SELECT view_owner FROM relation UNION SELECT owner FROM function)
)
SELECT json_build_object(
    'subscriber', (SELECT json_build_object('role', rolname, 'setting_claims', '{}'::json) FROM role WHERE rolname = :role),
    'views', ARRAY(
        SELECT json_build_object(
            'name', name,
            'owner', view_owner,
            'query', rtrim(pg_get_viewdef(c.oid), ';'),
            'column_names', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum))
        FROM relation c WHERE relkind = 'v' ORDER BY name::text),
    'functions', ARRAY(
        SELECT json_build_object(
            'name', json_build_object(
                'schema', nspname, 'name', proname, 'key', format('%I.%I', nspname, proname),
                -- `pg_catalog` comes first, also with a function that livejoin lacks.
                'is_visible', pronamespace IN (SELECT oid FROM path) AND (proname IN (SELECT json_array_elements_text(:builtins))
                    OR NOT EXISTS (SELECT FROM pg_proc other WHERE other.proname = p.proname AND other.oid < 16384))),
            'parameters', coalesce(inputs, '[]'),
            'columns', coalesce(outputs, '[]'),
            'return_type', format_type(prorettype, NULL),
            'returns_set', proretset,
            'is_strict', proisstrict,
            'body', CASE WHEN lanname = 'sql' THEN coalesce(pg_get_function_sqlbody(p.oid), prosrc) ELSE '' END,
            'problem', CASE
                WHEN lanname <> 'sql' THEN format('its language is %s, not sql', lanname)
                WHEN proargmodes && '{b,v}' THEN 'it has a VARIADIC or INOUT parameter'
                ELSE (SELECT 'it sets ' || min(option_name) FROM pg_options_to_table(proconfig) WHERE option_name <> 'search_path') END,
            'owner', owner,
            'search_path', (SELECT option_value FROM pg_options_to_table(proconfig) WHERE option_name = 'search_path'),
            'denied_roles', ARRAY(SELECT rolname FROM role WHERE NOT has_function_privilege(role.oid, p.oid, 'EXECUTE') ORDER BY 1))
        FROM function p, LATERAL (
            SELECT json_agg(parameter ORDER BY number) FILTER (WHERE NOT is_output) AS inputs,
                json_agg(parameter ORDER BY number) FILTER (WHERE is_output) AS outputs
            FROM unnest(coalesce(proallargtypes, proargtypes::oid[])) WITH ORDINALITY argument (type_id, number), LATERAL (
                SELECT coalesce(proargmodes[number] IN ('o', 't'), false), json_build_object(
                    'name', coalesce(proargnames[number], ''),
                    'type_name', format_type(type_id, NULL),
                    'default', pg_get_function_arg_default(p.oid, number::int))) details (is_output, parameter)) parameters
        ORDER BY nspname, proname, proargtypes::text),
    'restrictions', ARRAY(
        SELECT json_build_object(
            'role', rolname, 'relation', name, 'readable_columns', readable_columns, 'policies', policies,
            'lacks_schema_usage', lacks_schema_usage)
        FROM role r, relation c, LATERAL (SELECT
            NOT has_schema_privilege(r.oid, relnamespace, 'USAGE') AS lacks_schema_usage,
            CASE WHEN NOT has_table_privilege(r.oid, c.oid, 'SELECT') THEN ARRAY(
                SELECT attname FROM pg_attribute
                WHERE attrelid = c.oid AND attnum > 0 AND has_column_privilege(r.oid, c.oid, attnum, 'SELECT') ORDER BY attnum
            ) END AS readable_columns,
            CASE WHEN relrowsecurity AND NOT rolsuper AND NOT rolbypassrls
                AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE')) THEN ARRAY(
                SELECT json_build_object(
                    'name', polname, 'is_restrictive', NOT polpermissive, 'condition', pg_get_expr(polqual, polrelid))
                FROM pg_policy
                WHERE polrelid = c.oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL AND EXISTS (
                    SELECT FROM unnest(polroles) id WHERE CASE id WHEN 0 THEN true ELSE pg_has_role(r.oid, id, 'USAGE') END)
                ORDER BY polname
            ) END AS policies) restriction
        WHERE lacks_schema_usage OR readable_columns IS NOT NULL OR policies IS NOT NULL
        ORDER BY rolname, name::text))
