-- Describes the tables on the search path and the publication named :publication, as one JSON value.
--
-- A `revision` changes whenever rows may have changed without a replication message. It is built from object ids and
-- the `xmin` of catalog rows, so that a change is noticed even after it has been reverted.
WITH publication AS (
    SELECT p.xmin, p.* FROM pg_publication p WHERE pubname = :publication
), event_trigger (revision) AS (
    :event_trigger_revision
)
SELECT json_build_object(
    'publication', (
        SELECT json_build_object(
            'name', pubname,
            'is_complete', pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot AND NOT EXISTS (
                SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND (prqual IS NOT NULL OR prattrs IS NOT NULL)),
            'relation_ids', ARRAY(SELECT relid::bigint FROM pg_get_publication_tables(pubname::text)))
        FROM publication p),
    'tables', ARRAY(
        SELECT json_build_object(
            'id', c.oid::bigint,
            'name', c.relname,
            'qualified_name', format('%I.%I', n.nspname, c.relname),
            'lacks_event_trigger', needs_event_trigger AND NOT EXISTS (TABLE event_trigger),
            'has_inheritance', c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
            'has_row_security', row_security_active(c.oid),
            'estimated_row_count', tree.estimated_row_count,
            'relations', tree.relations,
            'primary_key', CASE WHEN NOT k.condeferrable THEN k.conkey END,
            'revision', concat_ws(' ', k.oid, tree.revision, (SELECT concat_ws(' ', oid, xmin) FROM publication),
                (SELECT revision FROM event_trigger WHERE needs_event_trigger)),
            'columns', ARRAY(
                SELECT json_build_object(
                    'number', a.attnum,
                    'name', a.attname,
                    -- From PostgreSQL 18 on, a NOT NULL constraint can be NOT VALID.
                    'is_nullable', NOT a.attnotnull OR EXISTS (
                        SELECT FROM pg_constraint
                        WHERE conrelid = c.oid AND contype = 'n' AND NOT convalidated AND a.attnum = ANY(conkey)),
                    'is_readable', has_column_privilege(c.oid, a.attnum, 'SELECT'),
                    'generation', CASE WHEN d.oid IS NOT NULL THEN :generation END,
                    'revision', concat_ws(' ', a.xmin, d.oid, copies.revision),
                    'data_type', (
                        WITH RECURSIVE base (depth, oid, modifier, is_array) AS (
                            SELECT 0, a.atttypid, a.atttypmod, false
                            UNION ALL
                            SELECT depth + 1,
                                CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
                                CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END,
                                is_array OR typtype <> 'd'
                            FROM base JOIN pg_type USING (oid)
                            WHERE typtype = 'd' OR (typcategory = 'A' AND NOT is_array))
                        SELECT json_build_object(
                            'id', oid::bigint,
                            'name', CASE typtype WHEN 'e' THEN typname::text ELSE format_type(oid, modifier) END,
                            'is_array', is_array,
                            'has_stable_text', CASE WHEN typnamespace = 'pg_catalog'::regnamespace
                                THEN typtype <> 'c' AND typname !~ '^(reg|aclitem$)'
                                ELSE typtype = 'b' AND typcategory <> 'A' END,
                            'revision', CASE oid
                                -- A setting selects these text forms.
                                WHEN 'bytea'::regtype THEN nullif(current_setting('bytea_output'), 'hex')
                                WHEN 'money'::regtype THEN current_setting('lc_monetary')
                                ELSE (SELECT string_agg(e.xmin::text, ' ' ORDER BY e.oid)
                                    FROM pg_enum e WHERE enumtypid = base.oid) END,
                            'labels', CASE typtype WHEN 'e' THEN ARRAY(
                                SELECT enumlabel FROM pg_enum e WHERE enumtypid = base.oid ORDER BY enumsortorder) END)
                        FROM base JOIN pg_type USING (oid) ORDER BY depth DESC LIMIT 1))
                FROM pg_attribute a
                LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.attgenerated <> ''
                CROSS JOIN LATERAL (
                    SELECT array_agg(DISTINCT pg_get_expr(adbin, adrelid)) AS expressions,
                        string_agg(oid::text, ' ' ORDER BY oid) AS revision
                    FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
                    WHERE d.oid IS NOT NULL AND adrelid = ANY(tree.partition_ids) AND attname = a.attname) copies
                WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
                ORDER BY a.attnum))
        FROM pg_class c
        JOIN pg_namespace n ON n.oid = c.relnamespace
        LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
        CROSS JOIN LATERAL (SELECT c.relkind = 'p' OR c.relhassubclass AS needs_event_trigger) requirement
        CROSS JOIN LATERAL (
            WITH RECURSIVE member (oid, attachment_xid) AS (
                SELECT c.oid, NULL::xid
                UNION ALL
                SELECT inhrelid, i.xmin FROM member JOIN pg_inherits i ON inhparent = member.oid
                -- Queries omit a partition from the first commit of a concurrent detach on.
                WHERE NOT inhdetachpending)
            SELECT
                json_agg(json_build_object(
                    'id', m.oid::bigint,
                    'name', m.oid::regclass,
                    'has_storage', relkind <> 'p',
                    'is_logged', relpersistence = 'p' AND relkind <> 'f',
                    -- From PostgreSQL 18 on, updates fail if the identity has a generated column that is not published.
                    'has_usable_identity', relreplident = 'd' OR relreplident = 'f' AND NOT (
                        current_setting('server_version_num')::int >= 180000 AND EXISTS (
                            SELECT FROM pg_attribute WHERE attrelid = m.oid AND attgenerated <> '' AND NOT attisdropped)))
                    ORDER BY m.oid) AS relations,
                array_agg(m.oid) FILTER (WHERE m.relispartition) AS partition_ids,
                string_agg(concat_ws(' ', attachment_xid, :relation_revision), ' ' ORDER BY m.oid) AS revision,
                coalesce(sum(reltuples) FILTER (WHERE relkind = 'r' AND reltuples > 0), 0)::bigint AS estimated_row_count
            FROM member JOIN pg_class m ON m.oid = member.oid) tree
        WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND pg_table_is_visible(c.oid)
            AND n.nspname NOT IN ('pg_catalog', 'information_schema')
        ORDER BY c.relname))
