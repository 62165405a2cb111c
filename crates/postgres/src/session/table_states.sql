-- An expression: a JSON object with the `TableState` of each of the tables :table_ids, by id.
(SELECT coalesce(json_object_agg(c.oid, json_build_object(
    'row_xmin', c.xmin,
    'row_xmax', c.xmax,
    'has_subclass', c.relhassubclass,
    'analyze_revision', CASE WHEN current_setting('track_counts')::boolean THEN concat_ws(' ',
        pg_stat_get_analyze_count(c.oid) + pg_stat_get_autoanalyze_count(c.oid),
        -- The count restarts after a reset, after a crash, and on another server.
        pg_stat_get_db_stat_reset_time((SELECT oid FROM pg_database WHERE datname = current_database())),
        pg_stat_get_bgwriter_stat_reset_time(),
        pg_postmaster_start_time()) END,
    'event_trigger_revision', :event_trigger_revision,
    'schema_xmin', n.xmin,
    'same_name_revision', (
        SELECT sum(hashtext(concat_ws(' ', other.oid, (SELECT xmin FROM pg_namespace WHERE oid = other.relnamespace))))
        FROM (
            SELECT oid, relnamespace FROM pg_class WHERE relname = c.relname AND oid <> c.oid AND relpersistence <> 't'
            LIMIT :same_name_count_max) other)) ORDER BY c.oid), '{}')
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = ANY(:table_ids))
