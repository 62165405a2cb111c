-- A query: a text for each catalog row that could make a query use an object of `shadowing.sql`. It runs before each batch,
-- so it looks up only the names that the queries contain, and leaves visibility and argument types to `shadowing.sql`.
-- It also has each built-in function of such a name whose privileges are not the default.
SELECT concat_ws(' ', oid, xmin, (SELECT xmin FROM pg_namespace n WHERE n.oid = schema_id)) AS item FROM (
    SELECT oid, xmin, pronamespace FROM pg_proc WHERE proname = ANY(:function_names) AND (oid::bigint >= 16384 OR proacl IS NOT NULL)
    UNION ALL SELECT oid, xmin, typnamespace FROM pg_type WHERE typname = ANY(:type_names) AND oid::bigint >= 16384
    -- A query can use an operator or a cast without naming it. Only these two scans use the index on `oid`.
    UNION ALL SELECT oid, xmin, oprnamespace FROM pg_operator
        WHERE oid >= 16384 AND oprleft <> ALL(:base_type_ids) AND oprright <> ALL(:base_type_ids)
    UNION ALL SELECT oid, xmin, NULL FROM pg_cast
        WHERE oid >= 16384 AND castsource <> ALL(:base_type_ids) AND casttarget <> ALL(:base_type_ids)
) overloads (oid, xmin, schema_id)
