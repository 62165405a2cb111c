-- An expression: the revision of all tables that have the columns of the partitioned table `c`, whose primary key is `k`.
--
-- A partition that is attached and detached again leaves no trace in the catalog rows of its parent. But both
-- statements update its own `pg_attribute` rows, and dropping it removes it from this list.
(SELECT string_agg(concat_ws(' ', candidate.oid, key_column.xmin), ' ' ORDER BY candidate.oid)
FROM pg_class candidate
JOIN pg_attribute key_column ON key_column.attrelid = candidate.oid
    AND key_column.attname = (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = k.conkey[1])
WHERE c.relkind = 'p' AND candidate.relkind IN ('r', 'p') AND candidate.relpersistence <> 't'
    AND ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = candidate.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1
    ) = ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1))
