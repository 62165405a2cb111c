-- Returns a hash of the catalog rows that the relations :relation_ids with the enums :enum_ids depend on, and the ids of
-- the transactions that have updated or deleted one of those rows and are not visible to this statement.
-- The third column is a hash of the table states that `revert_guard.rs` compares.
--
-- The first hash covers the revisions of `catalog.sql`, and what else makes a table unfit for replication.
SELECT coalesce(sum(hashtextextended(item, 0)), 0),
    array_agg(DISTINCT full_xid) FILTER (WHERE pg_xact_status(full_xid) <> 'aborted'),
    hashtextextended(:table_states::text, 0)
FROM (
    SELECT xmax, concat_ws(' ', pg_table_is_visible(oid), relreplident, relpersistence, relhassubclass, :relation_revision)
        FROM pg_class m WHERE oid = ANY(:relation_ids)
    UNION ALL SELECT xmax, concat_ws(' ', attrelid, attnum, xmin)
        FROM pg_attribute WHERE attrelid = ANY(:relation_ids) AND attnum > 0
    UNION ALL SELECT xmax, oid::text FROM pg_constraint WHERE conrelid = ANY(:relation_ids) AND contype = 'p'
    UNION ALL SELECT xmax, concat_ws(' ', inhrelid, xmin) FROM pg_inherits WHERE inhparent = ANY(:relation_ids)
    UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY(:enum_ids)
    UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_publication WHERE pubname = :publication
    UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_event_trigger WHERE evtname = :event_trigger
    UNION ALL SELECT xmax, concat_ws(' ', oid, xmin) FROM pg_proc WHERE proname = :event_trigger
    -- The first item already depends on these rows, which are listed for their `xmax`.
    UNION ALL SELECT xmax, NULL FROM pg_namespace
        WHERE xmax <> '0' AND oid = ANY(ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY(:relation_ids)))
    UNION ALL SELECT xmax, NULL FROM pg_publication_rel
        WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = :publication) AND prrelid = ANY(:relation_ids)
    UNION ALL SELECT xmax, NULL FROM pg_publication_namespace
        WHERE pnpubid = (SELECT oid FROM pg_publication WHERE pubname = :publication)
) items (writer_xid, item),
-- `pg_xact_status` takes a 64-bit id: the one within 2^31 of the snapshot whose low bits are `xmax`.
txid_snapshot_xmax(txid_current_snapshot()) base_xid,
LATERAL (
    SELECT CASE WHEN writer_xid <> '0' THEN
        (base_xid + ((writer_xid::text::bigint - base_xid + 2147483648) & 4294967295) - 2147483648)::text::xid8 END
) conversion (full_xid)
