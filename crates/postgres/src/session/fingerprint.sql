-- Returns a hash of the rows of `fingerprint_items.sql`; a JSON array of the transactions that have updated or deleted
-- one of those rows and are not visible to this statement, each with the row's object; a hash of the table states that
-- `revert_guard.rs` compares; the statement's snapshot; a hash of the role's settings; `hidden_rows.sql`; the number of
-- hidden overloads, if any; the microseconds that all this took; and its start in microseconds since 1970.
SELECT coalesce(sum(hashtextextended(item, 0)), 0),
    json_agg(json_build_object('xid', full_xid, 'object_id', object_id::bigint,
            'requires_lock', item IS NOT NULL AND object_id = ANY(:relation_ids)))
        FILTER (WHERE pg_xact_status(full_xid) <> 'aborted'),
    hashtextextended(:table_states::text, 0),
    pg_current_snapshot(),
    :role_settings,
    :hidden_rows,
    nullif(greatest(0, :hidden_overload_count), 0),
    greatest(0, date_part('epoch', clock_timestamp() - statement_timestamp()) * 1000000)::bigint,
    (date_part('epoch', statement_timestamp()) * 1000000)::bigint
FROM
:fingerprint_items,
:full_xid
