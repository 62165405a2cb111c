-- The user-defined objects that PostgreSQL may choose where livejoin uses a built-in one, on the current search path, which
-- has the given schemas.
--
-- A function or operator on an extension's own type is left out: queries cannot pass it a value of that type. They can pass
-- a table's row to a function.
WITH own_type AS (
    SELECT oid, typtype FROM pg_type WHERE oid >= 16384 AND typtype IN ('b', 'c', 'r', 'm') AND typcategory <> 'A'
), unusable_schema AS (
    SELECT oid, nspname FROM pg_namespace WHERE nspname = ANY(:schema_names) AND NOT has_schema_privilege(oid, 'USAGE')
), overload (class, id, name, schema_id, is_visible) AS (
    SELECT 'pg_proc'::regclass, oid, proname, pronamespace, pg_function_is_visible(oid) FROM pg_proc p
        WHERE oid >= 16384 AND NOT proargtypes::oid[] && ARRAY(SELECT oid FROM own_type WHERE typtype <> 'c')
            AND (EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384) OR proname IN (:keyword_functions))
    UNION SELECT 'pg_operator'::regclass, oid, oprname, oprnamespace, pg_operator_is_visible(oid) FROM pg_operator o
        WHERE oid >= 16384 AND NOT ARRAY[oprleft, oprright] && ARRAY(SELECT oid FROM own_type)
            AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384)
    UNION SELECT 'pg_proc'::regclass, castfunc, NULL, NULL, true FROM pg_cast
        WHERE oid >= 16384 AND castfunc >= 16384 AND NOT ARRAY[castsource, casttarget] && ARRAY(SELECT oid FROM own_type)
    UNION SELECT 'pg_type'::regclass, oid, typname, typnamespace, pg_type_is_visible(oid) FROM pg_type t
        WHERE oid >= 16384 AND typtype <> 'e' AND EXISTS (SELECT FROM pg_type WHERE typname = t.typname AND oid < 16384)
)
SELECT json_build_object(
    'has_unusable_schema', EXISTS (TABLE unusable_schema),
    'candidates', ARRAY(
        SELECT json_build_object('class', class::oid::bigint, 'id', id::bigint, 'name', name, 'unusable_schema', nspname)
        FROM overload LEFT JOIN unusable_schema n ON n.oid = schema_id WHERE is_visible OR n.oid IS NOT NULL
        ORDER BY class, id, name))
