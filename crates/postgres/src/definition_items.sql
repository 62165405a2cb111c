-- Further rows of `fingerprint_items.sql`: those that `definitions.sql` reads for the views :view_names, the functions
-- :function_names and the tables :table_ids. It has the policies and roles only if :has_role.
    UNION ALL SELECT 0, xmax, concat_ws(' ', oid, xmin, relnamespace::regnamespace) FROM pg_class WHERE relname = ANY(:view_names)
    UNION ALL SELECT 0, r.xmax, concat_ws(' ', r.oid, r.xmin)
        FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid WHERE relname = ANY(:view_names)
    UNION ALL SELECT 0, a.xmax, concat_ws(' ', attrelid, attnum, a.xmin)
        FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid WHERE relname = ANY(:view_names) AND attnum > 0
    UNION ALL SELECT 0, xmax, concat_ws(' ', oid, xmin, pronamespace::regnamespace) FROM pg_proc WHERE proname = ANY(:function_names)
    UNION ALL SELECT polrelid, xmax, concat_ws(' ', oid, xmin) FROM pg_policy WHERE :has_role AND polrelid = ANY(:table_ids)
    UNION ALL SELECT oid, xmax, concat_ws(' ', oid, relowner, relforcerowsecurity, relacl,
            (SELECT nspacl FROM pg_namespace WHERE oid = relnamespace))
        FROM pg_class WHERE :has_role AND oid = ANY(:table_ids)
    UNION ALL SELECT 0, xmax, concat_ws(' ', roleid, member, xmin) FROM pg_auth_members WHERE :has_role
    UNION ALL SELECT 0, '0', concat_ws(' ', oid, rolname, rolsuper, rolbypassrls, rolinherit)
        FROM pg_roles WHERE :has_role AND (oid IN (SELECT member FROM pg_auth_members) OR rolsuper OR rolbypassrls OR rolname = :role)
