-- Describes as `Definitions` every object whose schema and name are among the identifiers, for the subscribers' role. All
-- answers come from the rows of the statement's snapshot. `definition_items.sql` watches those that a query has used.
-- `pg_has_role` and `has_table_privilege` would use caches, which can be older or newer than that snapshot.
WITH RECURSIVE namespace AS (
    SELECT * FROM pg_namespace WHERE nspname = ANY(:identifiers)
), any_relation AS (
    SELECT c.*, nspname FROM pg_class c JOIN namespace n ON n.oid = relnamespace WHERE relname = ANY(:identifiers)
), relation AS (
    SELECT c.*,
        json_build_object('schema', nspname, 'name', relname, 'is_visible', false, 'key', format('%I.%I', nspname, relname)) AS name,
        CASE WHEN relkind = 'v' AND NOT EXISTS (
            SELECT FROM pg_options_to_table(reloptions)
            WHERE CASE option_name WHEN 'security_invoker' THEN option_value::boolean END
        ) THEN (SELECT rolname FROM pg_roles WHERE oid = relowner) END AS view_owner
    FROM any_relation c WHERE relkind IN ('r', 'p', 'v') AND c.oid >= 16384 AND relpersistence <> 't' AND NOT relispartition
), function AS (
    SELECT p.*, nspname, lanname, (SELECT rolname FROM pg_roles WHERE prosecdef AND oid = proowner) AS owner
    FROM pg_proc p JOIN namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
    WHERE proname = ANY(:identifiers) AND p.oid >= 16384
), role AS (
    SELECT * FROM pg_roles WHERE rolname IN (
        SELECT coalesce(:role, current_user) UNION SELECT view_owner FROM relation UNION SELECT owner FROM function)
), role_group (role_id, group_id) AS (
    -- Each role with itself, and with the roles whose privileges it inherits.
    SELECT oid, oid FROM role
    UNION SELECT role_id, roleid FROM role_group JOIN pg_roles member_role ON member_role.oid = group_id, LATERAL (
        -- From PostgreSQL 16 on, each membership has its own option.
        SELECT roleid FROM pg_auth_members m
        WHERE member = group_id AND coalesce((to_jsonb(m) ->> 'inherit_option')::boolean, rolinherit)
        UNION ALL SELECT 'pg_database_owner'::regrole::oid FROM pg_database
        WHERE datname = current_database() AND datdba = group_id
            AND (rolinherit OR current_setting('server_version_num')::int >= 160000)) memberships
), reader AS (
    -- The grantee 0 is PUBLIC.
    SELECT role.*, group_ids || 0::oid AS grantee_ids,
        rolsuper OR 'pg_read_all_data'::regrole = ANY(group_ids) AS reads_all,
        'pg_write_all_data'::regrole = ANY(group_ids) AS writes_all
    FROM role, LATERAL (SELECT ARRAY(SELECT group_id FROM role_group WHERE role_id = role.oid)) groups (group_ids)
), schema_usage (namespace_id, role_name) AS (
    SELECT n.oid, rolname FROM namespace n, reader WHERE reads_all OR writes_all OR EXISTS (
        SELECT FROM aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
        WHERE privilege_type = 'USAGE' AND grantee = ANY(grantee_ids))
), secured_relation (role_name, relation_id, grantee_ids) AS (
    SELECT rolname, c.oid, grantee_ids FROM reader, relation c
    WHERE :role IS NOT NULL AND relrowsecurity AND NOT rolsuper AND NOT rolbypassrls
        AND (relforcerowsecurity OR relowner <> ALL(grantee_ids))
), applied_policy (role_name, policy_id) AS (
    SELECT role_name, p.oid FROM secured_relation JOIN pg_policy p ON polrelid = relation_id
    WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL AND polroles && grantee_ids
), parsed (class_id, id, relation_id, tree) AS (
    SELECT 'pg_rewrite'::regclass, r.oid, c.oid, ev_action::text
    FROM relation c JOIN pg_rewrite r ON ev_class = c.oid WHERE relkind = 'v' AND ev_type = '1'
    UNION ALL SELECT 'pg_policy'::regclass, oid, polrelid, polqual::text
    FROM pg_policy WHERE oid IN (SELECT policy_id FROM applied_policy)
    UNION ALL SELECT 'pg_proc'::regclass, oid, NULL, concat(proname, proargnames, prosqlbody, proargdefaults)
    FROM function WHERE prokind = 'f' AND lanname = 'sql' AND (prosqlbody IS NOT NULL OR proargdefaults IS NOT NULL)
), locked (oid) AS (
    :locked_relations
), printed AS MATERIALIZED (
    -- Printing locks each relation that the tree names, or whose row type it has. A rename changes the text, but not the tree.
    SELECT parsed.*, is_locked, revision, CASE
        WHEN is_locked THEN :known_texts ->> revision
        WHEN class_id = 'pg_rewrite'::regclass THEN rtrim(pg_get_viewdef(relation_id), ';')
        WHEN class_id = 'pg_policy'::regclass THEN (SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE oid = id)
        ELSE coalesce(pg_get_function_sqlbody(id), '') END AS text
    FROM parsed, LATERAL (
        SELECT bool_or(refclassid = 'pg_class'::regclass AND refobjid IN (TABLE locked)),
            encode(sha256(textsend(concat(tree, string_agg(concat(
                (pg_identify_object(refclassid, refobjid, 0)).identity,
                ARRAY(SELECT attname FROM pg_attribute
                    WHERE refclassid = 'pg_class'::regclass AND attrelid = refobjid AND attnum > 0 ORDER BY attnum),
                ARRAY(SELECT enumlabel FROM pg_type t JOIN pg_enum e ON enumtypid IN (t.oid, typelem)
                    WHERE refclassid = 'pg_type'::regclass AND t.oid = refobjid ORDER BY e.oid)
            ), ' ' ORDER BY refclassid, refobjid)))), 'hex')
        FROM (
            WITH RECURSIVE used_type (type_id) AS (
                SELECT match[1]::oid FROM regexp_matches(tree, '(?:type|typeid) (\d{5,10}) :', 'g') match
                WHERE match[1]::bigint < 2 ^ 32
                UNION SELECT (SELECT greatest(typbasetype, typelem) FROM pg_type WHERE oid = type_id) FROM used_type)
            SELECT refclassid, refobjid FROM pg_depend WHERE classid = class_id AND objid = id
            UNION SELECT 'pg_class'::regclass::oid, typrelid
            FROM used_type, LATERAL (SELECT typrelid FROM pg_type WHERE oid = type_id AND typrelid <> 0 OFFSET 0) row_type
        ) used
    ) state (is_locked, revision)
), printed_texts (texts) AS (
    -- A join with `printed`, which has no index, would scan it for each definition.
    SELECT jsonb_object_agg(concat(class_id::oid, ' ', id), coalesce(text, '')) FROM printed
), printed_problem (class_id, id, relation_id, problem) AS (
    -- The text does not name the operator behind `IS DISTINCT FROM`, `NULLIF`, `CASE` or `USING`, or the function of a cast.
    SELECT class_id, id, relation_id, 'it uses the user-defined ' || min(description)
    FROM printed JOIN pg_depend ON classid = class_id AND objid = id, LATERAL (
        SELECT pg_describe_object(refclassid, refobjid, 0)
        WHERE refclassid = 'pg_operator'::regclass AND refobjid >= 16384 AND tree ~ format('\m%s\M', refobjid)
        UNION ALL SELECT pg_describe_object('pg_cast'::regclass, oid, 0) FROM pg_cast
        WHERE refclassid = 'pg_proc'::regclass AND oid >= 16384 AND castfunc = refobjid
            AND tree ~ format(':funcid %s (:\w+ \w+ ){3}:funcformat [12]', refobjid)
        -- The JSON functions and `||` look up the cast of an enum when they run.
        UNION ALL SELECT pg_describe_object('pg_cast'::regclass, k.oid, 0)
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_cast k ON castsource IN (t.oid, typelem, typbasetype)
            JOIN pg_type source_type ON source_type.oid = castsource
        WHERE refclassid = 'pg_class'::regclass AND attrelid = refobjid AND attnum = refobjsubid
            AND source_type.typtype = 'e' AND castfunc <> 0
            AND text ~ CASE casttarget WHEN 'json'::regtype THEN 'json\w*\(' WHEN 'text'::regtype THEN '\|\|' END
    ) used (description)
    WHERE text IS NOT NULL GROUP BY class_id, id, relation_id
    -- Without a lock, the object was dropped after the snapshot, which the next catalog check finds.
    UNION ALL SELECT class_id, id, relation_id, CASE WHEN is_locked THEN :locked_problem ELSE 'it was dropped' END
    FROM printed WHERE text IS NULL
)
SELECT json_build_object(
    'subscriber', (SELECT json_build_object('role', rolname, 'setting_claims', '{}'::json) FROM role WHERE rolname = :role),
    'lookups', json_build_object(
        'source_role', current_user,
        'search_path', (SELECT reset_val FROM pg_settings WHERE name = 'search_path'),
        'printed_texts', (SELECT coalesce(json_object_agg(revision, text), '{}') FROM printed WHERE text <> ''),
        'roles', ARRAY(SELECT rolname FROM role),
        'identifiers', (
            SELECT json_object_agg(identifier, json_build_object(
                'schema_users', (
                    SELECT ARRAY(SELECT role_name FROM schema_usage WHERE namespace_id = n.oid)
                    FROM namespace n WHERE nspname = identifier),
                'relation_schemas', coalesce(relation_schemas, '{}'),
                'function_schemas', coalesce(function_schemas, '{}'),
                'type_schemas', ARRAY(
                    SELECT nspname FROM pg_type JOIN namespace n ON n.oid = typnamespace WHERE typname = identifier ORDER BY 1),
                'collation_schemas', ARRAY(
                    SELECT nspname FROM pg_collation JOIN namespace n ON n.oid = collnamespace
                    WHERE collname = identifier AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding())) ORDER BY 1),
                'has_builtin_function', EXISTS (SELECT FROM pg_proc WHERE proname = identifier AND oid < 16384),
                'builtin_denied_roles', ARRAY(
                    SELECT DISTINCT rolname FROM pg_proc p, reader
                    WHERE proname = identifier AND p.oid < 16384 AND proacl IS NOT NULL AND :role IS NOT NULL AND NOT rolsuper
                        AND NOT EXISTS (SELECT FROM aclexplode(proacl) WHERE grantee = ANY(grantee_ids))
                    ORDER BY 1)))
            FROM unnest(:identifiers) identifier
            LEFT JOIN (SELECT relname, array_agg(nspname ORDER BY nspname) AS relation_schemas FROM any_relation GROUP BY 1) relations
                ON relname = identifier
            LEFT JOIN (SELECT proname, array_agg(nspname ORDER BY nspname) AS function_schemas FROM function GROUP BY 1) functions
                ON proname = identifier)),
    'views', ARRAY(
        SELECT json_build_object(
            'name', name,
            'owner', view_owner,
            'query', coalesce(text, ''),
            'column_names', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum))
        FROM relation c JOIN printed ON class_id = 'pg_rewrite'::regclass AND relation_id = c.oid
        ORDER BY nspname, relname),
    'relation_problems', ARRAY(
        SELECT json_build_object('relation', name, 'policy_name', polname, 'problem', problem)
        FROM printed_problem JOIN relation c ON c.oid = relation_id
        LEFT JOIN pg_policy p ON class_id = 'pg_policy'::regclass AND p.oid = id
        ORDER BY nspname, relname, polname),
    'functions', ARRAY(
        SELECT json_build_object(
            'name', json_build_object('schema', nspname, 'name', proname, 'key', format('%I.%I', nspname, proname), 'is_visible', false),
            'parameters', coalesce(inputs, '[]'),
            'columns', coalesce(outputs, '[]'),
            'return_type', format_type(prorettype, NULL),
            'returns_set', proretset,
            'is_strict', proisstrict,
            'is_variadic', provariadic <> 0,
            'body', CASE WHEN lanname <> 'sql' THEN '' WHEN prosqlbody IS NULL THEN prosrc
                ELSE (TABLE printed_texts) ->> concat('pg_proc'::regclass::oid, ' ', p.oid) END,
            'problem', CASE
                WHEN lanname <> 'sql' THEN format('its language is %s, not sql', lanname)
                WHEN proargmodes && '{b,v}' THEN 'it has a VARIADIC or INOUT parameter'
                ELSE coalesce(
                    (SELECT 'it sets ' || min(option_name) FROM pg_options_to_table(proconfig) WHERE option_name <> 'search_path'),
                    (SELECT problem FROM printed_problem WHERE class_id = 'pg_proc'::regclass AND id = p.oid)) END,
            'owner', owner,
            'search_path', (SELECT option_value FROM pg_options_to_table(proconfig) WHERE option_name = 'search_path'),
            'denied_roles', ARRAY(
                SELECT rolname FROM reader WHERE :role IS NOT NULL AND NOT rolsuper AND NOT EXISTS (
                    SELECT FROM aclexplode(coalesce(proacl, acldefault('f', proowner)))
                    WHERE privilege_type = 'EXECUTE' AND grantee = ANY(grantee_ids))
                ORDER BY 1))
        FROM function p, LATERAL (
            SELECT json_agg(parameter ORDER BY number) FILTER (WHERE NOT is_output) AS inputs,
                json_agg(parameter ORDER BY number) FILTER (WHERE is_output) AS outputs
            FROM unnest(coalesce(proallargtypes, proargtypes::oid[])) WITH ORDINALITY argument (type_id, number), LATERAL (
                SELECT coalesce(proargmodes[number] IN ('o', 't'), false), json_build_object(
                    'name', coalesce(proargnames[number], ''),
                    'type_name', format_type(type_id, NULL),
                    'default', pg_get_function_arg_default(p.oid, number::int))) details (is_output, parameter)) parameters
        WHERE prokind = 'f' ORDER BY nspname, proname, proargtypes::text),
    'restrictions', ARRAY(
        SELECT json_build_object(
            'role', rolname,
            'relation', name,
            'lacks_schema_usage', (relnamespace, rolname) NOT IN (TABLE schema_usage),
            'readable_columns', CASE WHEN NOT reads_all AND NOT EXISTS (
                SELECT FROM aclexplode(coalesce(relacl, acldefault('r', relowner)))
                WHERE privilege_type = 'SELECT' AND grantee = ANY(grantee_ids)
            ) THEN ARRAY(
                SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND EXISTS (
                    SELECT FROM aclexplode(attacl) WHERE privilege_type = 'SELECT' AND grantee = ANY(grantee_ids))
                ORDER BY attnum) END,
            'policies', CASE WHEN (rolname, c.oid) IN (SELECT role_name, relation_id FROM secured_relation) THEN ARRAY(
                SELECT json_build_object('name', polname, 'is_restrictive', NOT polpermissive, 'condition', condition)
                FROM pg_policy p, LATERAL (SELECT (TABLE printed_texts) ->> concat(p.tableoid, ' ', p.oid)) printed (condition)
                WHERE polrelid = c.oid AND ((rolname, p.oid) IN (TABLE applied_policy)) IS TRUE
                ORDER BY polname) END)
        FROM reader, relation c WHERE :role IS NOT NULL
        ORDER BY rolname, nspname, relname))
