-- The user-defined objects that PostgreSQL may choose where livejoin uses a built-in one, as (class, id).
--
-- A function or operator on an extension's own type is left out: queries cannot pass it a value of that type.
WITH own_type AS (
    SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype IN ('b', 'c', 'r', 'm') AND typcategory <> 'A'
)
SELECT 'pg_proc'::regclass AS class, oid AS id FROM pg_proc p
    WHERE oid >= 16384 AND NOT proargtypes::oid[] && ARRAY(TABLE own_type)
        AND (EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384)
            OR proname IN (:keyword_functions))
        AND pg_function_is_visible(oid)
UNION SELECT 'pg_operator'::regclass, oid FROM pg_operator o
    WHERE oid >= 16384 AND NOT ARRAY[oprleft, oprright] && ARRAY(TABLE own_type)
        AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384) AND pg_operator_is_visible(oid)
UNION SELECT 'pg_proc'::regclass, castfunc FROM pg_cast
    WHERE oid >= 16384 AND castfunc >= 16384 AND NOT ARRAY[castsource, casttarget] && ARRAY(TABLE own_type)
UNION SELECT 'pg_type'::regclass, oid FROM pg_type t
    WHERE oid >= 16384 AND typtype <> 'e' AND EXISTS (SELECT FROM pg_type WHERE typname = t.typname AND oid < 16384)
        AND pg_type_is_visible(oid)
