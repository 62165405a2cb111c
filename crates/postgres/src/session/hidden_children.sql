-- Returns a JSON object with the number of deleted or uncommitted inheritance children of each of the tables :table_ids,
-- by id: the index entries that a scan has visited, without its visible rows.
SELECT coalesce(json_object_agg(id, greatest(0,
    -pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass)
    - (SELECT count(*) FROM pg_inherits WHERE inhparent = id)
    + pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass))), '{}')
FROM unnest(:table_ids) id
