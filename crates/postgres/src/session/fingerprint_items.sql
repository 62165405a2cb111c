-- The catalog rows that the relations :relation_ids with the enums :enum_ids depend on: for each, the id of the relation
-- or enum (0 for all of them, 1 for overloads) or of the dependency, the transaction that has updated or deleted it, and a
-- text that changes with it.
--
-- The texts cover the revisions of `catalog.sql`, and what else makes a table unfit for replication.
(
    SELECT oid, xmax, concat_ws(' ',
            (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), has_schema_privilege(relnamespace, 'USAGE'),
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
    -- The tables :substitute_ids are read in the absence of a table with the same name, which may return.
    UNION ALL SELECT c.oid, '0', unnest(ARRAY(
            SELECT concat_ws(' ', relnamespace::regnamespace, has_schema_privilege(relnamespace, 'USAGE'))
            FROM pg_class WHERE relname = c.relname))
        FROM pg_class c WHERE c.oid = ANY(:substitute_ids)
    UNION ALL SELECT 1, '0', item FROM (:overload_items) overload_items
    -- The first item already depends on these rows, which are listed for their `xmax`.
    UNION ALL SELECT c.oid, n.xmax, NULL FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid
        WHERE n.xmax <> '0' AND c.oid = ANY(:relation_ids)
    UNION ALL SELECT prrelid, xmax, NULL FROM pg_publication_rel
        WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = :publication) AND prrelid = ANY(:relation_ids)
    UNION ALL SELECT 0, xmax, NULL FROM pg_publication_namespace
        WHERE pnpubid = (SELECT oid FROM pg_publication WHERE pubname = :publication)
    :definition_items
) items (object_id, writer_xid, item)
