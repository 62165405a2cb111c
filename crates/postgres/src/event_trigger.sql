DROP EVENT TRIGGER IF EXISTS livejoin_report_ddl;
DROP FUNCTION IF EXISTS livejoin_report_ddl();
CREATE FUNCTION livejoin_report_ddl() RETURNS event_trigger LANGUAGE plpgsql
    SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_logical_emit_message(true, 'livejoin-ddl-1', json_agg(json_build_object(
        'id', c.oid::bigint,
        'parent_ids', ARRAY(SELECT inhparent::bigint FROM pg_inherits WHERE inhrelid = c.oid AND NOT inhdetachpending),
        'attachment_xid', (SELECT min(xmin::text) FROM pg_inherits WHERE inhrelid = c.oid),
        -- The age limits pg_relation_size, which takes a lock, to the partitions that this transaction has attached.
        'is_empty_partition', CASE
            WHEN c.relispartition AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND age(xmin) <= 0)
            THEN c.relkind <> 'f' AND NOT c.relhassubclass AND pg_relation_size(c.oid) = 0 ELSE false END,
        'is_unlogged', c.relkind = 'r' AND c.relpersistence = 'u',
        'filtering_publications', ARRAY(
            SELECT pubname FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
            WHERE prrelid = c.oid AND (prqual IS NOT NULL OR prattrs IS NOT NULL))))::text)
    FROM pg_event_trigger_ddl_commands() command
    JOIN pg_class c ON c.oid = ANY(ARRAY(
        SELECT objid WHERE classid = 'pg_class'::regclass
        UNION SELECT inhrelid FROM pg_inherits WHERE classid = 'pg_class'::regclass AND inhparent = objid
        UNION SELECT prrelid FROM pg_publication_rel WHERE classid = 'pg_publication_rel'::regclass AND oid = objid))
    WHERE c.relkind IN ('r', 'p', 'f') AND c.relpersistence <> 't'
    HAVING count(*) > 0;
END $$;
CREATE EVENT TRIGGER livejoin_report_ddl ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE FOREIGN TABLE', 'ALTER FOREIGN TABLE', 'CREATE SCHEMA', 'ALTER PUBLICATION')
    EXECUTE FUNCTION livejoin_report_ddl();
ALTER EVENT TRIGGER livejoin_report_ddl ENABLE ALWAYS;
