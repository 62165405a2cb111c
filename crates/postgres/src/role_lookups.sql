-- An expression: a JSON array with a `RoleLookup` for each role of `dependencies.sql`. The lookup of a name scans the index
-- only if the backend's cache lacks it.
(SELECT coalesce(json_agg(json_build_object(
    'name', rolname,
    'object_ids', object_ids,
    'is_cache_miss', -pg_stat_get_xact_numscans('pg_authid_rolname_index'::regclass)
        + 0 * num_nulls(to_regrole(quote_ident(rolname)))
        + pg_stat_get_xact_numscans('pg_authid_rolname_index'::regclass) > 0)), '[]')
FROM (
    SELECT rolname, array_agg(object_id::bigint) AS object_ids
    FROM :dependency_rows, LATERAL (SELECT rolname FROM pg_roles WHERE oid = ANY(role_ids) OFFSET 0) roles
    GROUP BY rolname) watched_roles)
