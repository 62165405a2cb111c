-- Returns a `Horizon`. A `VACUUM`, logical decoding and an invalidated slot keep no rows by their own ids.
SELECT json_build_object(
    'oldest_xid', min(full_xid::text::bigint - deferred_count),
    'end_xid', max(base_xid),
    'running_xids', ARRAY(
        SELECT backend_xid::text::bigint FROM pg_stat_activity WHERE backend_xid IS NOT NULL
        UNION ALL SELECT transaction::text::bigint FROM pg_prepared_xacts))
FROM (
    SELECT unnest(ARRAY[xmin, catalog_xmin]), 0 FROM pg_replication_slots WHERE wal_status IS DISTINCT FROM 'lost'
    UNION ALL SELECT backend_xmin, coalesce(current_setting('vacuum_defer_cleanup_age', true)::integer, 0)
    FROM pg_stat_activity a
    WHERE coalesce(datname = current_database(), true)
        AND NOT EXISTS (SELECT FROM pg_stat_progress_vacuum v WHERE v.pid = a.pid)
        AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = a.pid AND slot_type = 'logical')
) holders (writer_xid, deferred_count),
:full_xid
