-- An expression: a JSON object that describes, by object id, the deleted and uncommitted catalog rows of those rows of
-- `dependencies.sql` that have any. They are the only trace of a row that was inserted and deleted again.
--
-- A count is the same before an insert commits and after its row is deleted, so the text also names the transactions
-- whose lock shows that they may be inserting.
(SELECT coalesce(json_object_agg(object_id, concat_ws(' ', row_count, (
        SELECT string_agg(virtualtransaction, ' ' ORDER BY virtualtransaction) FROM pg_locks
        WHERE granted AND (relation = relation_id AND mode = 'AccessExclusiveLock'
            OR kind = 'role' AND relation = 'pg_auth_members'::regclass AND mode = 'RowExclusiveLock')))
    ORDER BY object_id), '{}')
FROM (
    SELECT object_id, kind, c.oid AS relation_id, CASE
        WHEN kind = 'role' THEN :hidden_memberships
        WHEN n.oid IS NULL THEN :hidden_schemas
        WHEN c.oid IS NOT NULL THEN :hidden_policies
        WHEN kind = 'relation' THEN :hidden_relations
        WHEN kind = 'function' THEN :hidden_functions
        WHEN kind = 'collation' THEN :hidden_collations
        WHEN kind = 'type' THEN :hidden_types END AS row_count
    FROM :dependency_rows OFFSET 0) counts
WHERE row_count > 0)
