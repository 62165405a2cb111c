-- Further rows of `fingerprint_items.sql`: those that `definitions.sql` reads for each row of `dependencies.sql`. Each has
-- its `xmin`, so that a change is noticed even after it has been reverted.
    UNION ALL SELECT object_id, writer_xid, item FROM :dependency_rows, LATERAL (
        SELECT n.xmax, concat_ws(' ', n.oid, n.xmin) WHERE n.oid IS NOT NULL
        UNION ALL SELECT c.xmax, concat_ws(' ', c.oid, c.xmin) WHERE c.oid IS NOT NULL
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_rewrite WHERE c.relkind = 'v' AND ev_class = c.oid
        UNION ALL SELECT xmax, concat_ws(' ', attnum, xmin) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_policy WHERE polrelid = c.oid
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_proc WHERE kind = 'function' AND proname = name AND pronamespace = n.oid
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_type WHERE kind = 'type' AND typname = name AND typnamespace = n.oid
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_collation WHERE kind = 'collation' AND collname = name AND collnamespace = n.oid
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_enum
            WHERE kind = 'type' AND enumtypid = (SELECT oid FROM pg_type WHERE typname = name AND typnamespace = n.oid)
        UNION ALL SELECT xmax, concat_ws(' ', roleid, member, xmin) FROM pg_auth_members WHERE kind = 'role' AND member = ANY(role_ids)
        UNION ALL SELECT xmax, concat_ws(' ', datdba, xmin) FROM pg_database WHERE kind = 'role' AND datname = current_database()
        UNION ALL SELECT xmax, concat_ws(' ', oid, xmin, rolname, rolsuper, rolbypassrls, rolinherit)
            FROM :roles WHERE kind = 'role' AND oid = ANY(role_ids)
    ) rows (writer_xid, item)
