-- The catalog rows that the relations :relation_ids with the enums :enum_ids depend on: for each, the id of the relation
-- or enum (0 for all of them), the transaction that has updated or deleted it, and a text that changes with it.
--
-- The texts cover the revisions of `catalog.sql`, and what else makes a table unfit for replication.
(
    SELECT oid, xmax, concat_ws(' ',
            -- Arguments are evaluated in order, so the role's path applies only to the call in between.
            set_config('search_path', NULL, true), pg_table_is_visible(oid),
            set_config('search_path', 'pg_catalog, pg_temp', true),
            relreplident, relpersistence, relhassubclass, relrowsecurity, relfilenode, :relation_revision)
        FROM pg_class m WHERE oid = ANY(:relation_ids)
    UNION ALL SELECT attrelid, xmax, concat_ws(' ', attrelid, attnum, xmin)
        FROM pg_attribute WHERE attrelid = ANY(:relation_ids) AND attnum > 0
    UNION ALL SELECT conrelid, xmax, concat_ws(' ', oid, (SELECT relfilenode FROM pg_class i WHERE i.oid = conindid))
        FROM pg_constraint WHERE conrelid = ANY(:relation_ids) AND contype = 'p'
    UNION ALL SELECT inhparent, xmax, concat_ws(' ', inhrelid, xmin) FROM pg_inherits WHERE inhparent = ANY(:relation_ids)
    UNION ALL SELECT enumtypid, xmax, concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY(:enum_ids)
    UNION ALL SELECT oid, xmax, concat_ws(' ', oid, typname, typnamespace) FROM pg_type WHERE oid = ANY(:enum_ids)
    UNION ALL SELECT 0, xmax, concat_ws(' ', oid, xmin) FROM pg_publication WHERE pubname = :publication
    UNION ALL SELECT 0, xmax, concat_ws(' ', oid, xmin) FROM pg_event_trigger WHERE evtname = :event_trigger
    UNION ALL SELECT 0, xmax, concat_ws(' ', oid, xmin) FROM pg_proc WHERE proname = :event_trigger
    -- The rows that decide whether another relation shadows a table.
    UNION ALL SELECT 0, xmax, concat_ws(' ', oid, xmin) FROM pg_namespace WHERE nspname = ANY(:preceding_schemas)
    UNION ALL SELECT 0, '0', unnest(ARRAY(
            SELECT oid::text FROM pg_class WHERE relnamespace = n.oid AND relname = ANY(:table_names)))
        FROM pg_namespace n WHERE nspname = ANY(:preceding_schemas)
    -- The first item already depends on these rows, which are listed for their `xmax`.
    UNION ALL SELECT c.oid, n.xmax, NULL FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid
        WHERE n.xmax <> '0' AND c.oid = ANY(:relation_ids)
    UNION ALL SELECT prrelid, xmax, NULL FROM pg_publication_rel
        WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = :publication) AND prrelid = ANY(:relation_ids)
    UNION ALL SELECT 0, xmax, NULL FROM pg_publication_namespace
        WHERE pnpubid = (SELECT oid FROM pg_publication WHERE pubname = :publication)
) items (object_id, writer_xid, item)
