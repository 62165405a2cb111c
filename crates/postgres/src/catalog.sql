-- Describes as one JSON value the publication, and the tables whose schema and name are both identifiers of the queries or
-- their definitions. Optionally, it adds all tables of the searched schemas, and those among the qualified names.
--
-- Revisions are built from object ids and the `xmin` of catalog rows, so that a change is noticed even after it has been
-- reverted. `revision.rs` compares them.
WITH publication AS (
    SELECT p.xmin, p.* FROM pg_publication p WHERE pubname = :publication
), published (oid) AS (
    -- `pg_get_publication_tables` would wait for the locks on the tables.
    SELECT c.oid FROM pg_class c, publication p
    WHERE c.relkind IN ('r', 'p') AND (puballtables
        OR c.oid IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM publication))
        OR c.relnamespace IN (SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = (SELECT oid FROM publication)))
), filtered (oid) AS (
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid = (SELECT oid FROM publication) AND (prqual IS NOT NULL OR prattrs IS NOT NULL)
), role_path (setting) AS (
    SELECT reset_val FROM pg_settings WHERE name = 'search_path'
), bound (schema_name, table_name) AS (
    -- A name keeps the schema that it was deployed with, while that has such a relation and the role has the same path.
    SELECT (pair ->> 0)::name, (pair ->> 1)::name
    FROM json_to_record(:table_bindings) bindings (search_path text, names json), json_array_elements(names) pair
    WHERE search_path = (TABLE role_path)
), visible (oid) AS (
    SELECT DISTINCT ON (relname) c.oid FROM unnest(:searched_schemas) WITH ORDINALITY path (name, rank)
    JOIN pg_namespace n ON nspname = path.name JOIN pg_class c ON relnamespace = n.oid
    ORDER BY relname, (nspname, relname) NOT IN (TABLE bound), rank
), locked (oid) AS (
    -- `pg_get_expr` would wait for these.
    :locked_relations
), event_trigger (revision) AS (
    :event_trigger_revision
)
SELECT json_build_object(
    'database', current_database(),
    'search_path', (TABLE role_path),
    'absent_table_schemas', (
        SELECT coalesce(json_object_agg(table_name, schema_name), '{}')
        FROM bound JOIN pg_class c ON relname = table_name JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname <> schema_name AND c.oid IN (TABLE visible)),
    'lsn', pg_current_wal_insert_lsn() - '0/0',
    'publication', (
        SELECT json_build_object(
            'id', oid::bigint,
            'name', pubname,
            'is_complete', pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot)
        FROM publication p),
    'tables', ARRAY(
        SELECT json_build_object(
            'id', c.oid::bigint,
            -- Unique, since a name with a dot is quoted.
            'name', CASE WHEN c.oid NOT IN (TABLE visible) THEN format('%I.%I', n.nspname, c.relname)
                WHEN c.relname ~ '[."]' THEN quote_ident(c.relname) ELSE c.relname END,
            'sql_name', json_build_object('schema', n.nspname, 'name', c.relname, 'is_visible', c.oid IN (TABLE visible)),
            'qualified_name', format('%I.%I', n.nspname, c.relname),
            'lacks_event_trigger', needs_event_trigger AND NOT EXISTS (TABLE event_trigger),
            'has_inheritance', c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
            'has_row_security', tree.has_row_security,
            'is_filtered', tree.is_filtered,
            'is_row_security_active', row_security_active(c.oid),
            -- A privilege is NULL if its object was dropped after the snapshot, which the next catalog check finds.
            'is_schema_usable', has_schema_privilege(n.oid, 'USAGE') IS NOT FALSE,
            'estimated_row_count', tree.estimated_row_count,
            'relations', tree.relations,
            'primary_key', CASE WHEN NOT k.condeferrable
                -- The key of a partitioned table is not valid while a partition lacks it.
                AND (SELECT indisvalid FROM pg_index WHERE indexrelid = k.conindid) THEN k.conkey END,
            'revision', concat_ws(' ', k.oid, tree.revision, (SELECT concat_ws(' ', oid, xmin) FROM publication),
                (SELECT revision FROM event_trigger WHERE needs_event_trigger)),
            'key_revision', json_build_object('constraint_id', k.oid::bigint,
                'index_file_id', (SELECT nullif(relfilenode, 0)::bigint FROM pg_class WHERE oid = k.conindid)),
            'dependency_revision', concat_ws(' ', (SELECT concat_ws(' ', oid, xmin) FROM publication),
                (SELECT revision FROM event_trigger WHERE needs_event_trigger)),
            'is_root_published', c.oid IN (TABLE published),
            'columns', ARRAY(
                SELECT json_build_object(
                    'number', a.attnum,
                    'name', a.attname,
                    -- From PostgreSQL 18 on, a NOT NULL constraint can be NOT VALID.
                    'is_nullable', NOT a.attnotnull OR EXISTS (
                        SELECT FROM pg_constraint
                        WHERE conrelid = c.oid AND contype = 'n' AND NOT convalidated AND a.attnum = ANY(conkey)),
                    -- NULL for the default collation.
                    'collation', (
                        SELECT CASE WHEN pg_collation_is_visible(l.oid) THEN collname::text
                            ELSE (SELECT nspname FROM pg_namespace WHERE oid = collnamespace) || '.' || collname END
                        FROM pg_collation l WHERE l.oid = a.attcollation AND collprovider <> 'd'),
                    'is_readable', has_column_privilege(c.oid, a.attnum, 'SELECT') IS NOT FALSE,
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
                            'name', CASE WHEN typtype = 'e' AND pg_type_is_visible(oid) AND typname !~ '[."]'
                                THEN typname::text ELSE format_type(oid, modifier) END,
                            'enum_name', CASE typtype WHEN 'e' THEN json_build_object(
                                'schema', (SELECT nspname FROM pg_namespace WHERE oid = typnamespace),
                                'name', typname,
                                'is_visible', pg_type_is_visible(oid)) END,
                            'is_array', is_array,
                            'has_domain_element', is_array AND modifier >= 0 AND EXISTS (
                                SELECT FROM base step JOIN pg_type step_type ON step_type.oid = step.oid
                                WHERE step.is_array AND step_type.typtype = 'd'),
                            'has_stable_text', CASE WHEN typnamespace = 'pg_catalog'::regnamespace
                                THEN typtype <> 'c' AND typname !~ '^(reg|aclitem$)'
                                -- Any other output function may read a setting or a table.
                                ELSE typtype = 'b' AND (SELECT prosrc FROM pg_proc p WHERE p.oid = typoutput) IN (
                                    'textout', 'hstore_out', 'ltree_out', 'lquery_out', 'ltxtq_out', 'cube_out', 'seg_out',
                                    'isn_out', 'ean13_out', 'vector_out', 'halfvec_out', 'sparsevec_out', 'LWGEOM_out',
                                    'geography_out') END,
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
                    SELECT array_agg(DISTINCT
                            CASE WHEN adrelid NOT IN (TABLE locked) THEN pg_get_expr(adbin, adrelid) END) AS expressions,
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
            WITH RECURSIVE member (oid, attachment_xid, is_published) AS (
                SELECT c.oid, NULL::xid, c.oid IN (TABLE published)
                UNION ALL
                SELECT inhrelid, i.xmin, is_published OR inhrelid IN (TABLE published)
                FROM member JOIN pg_inherits i ON inhparent = member.oid
                -- Queries omit a partition from the first commit of a concurrent detach on.
                WHERE NOT inhdetachpending)
            SELECT
                json_agg(json_build_object(
                    'id', m.oid::bigint,
                    'name', m.oid::regclass,
                    'attachment_xid', attachment_xid,
                    'revision', :relation_revision,
                    'owner_id', m.relowner::bigint,
                    'file_id', CASE WHEN relkind <> 'p' THEN relfilenode::bigint END,
                    'column_names', ARRAY(
                        SELECT CASE WHEN NOT attisdropped THEN attname END FROM pg_attribute
                        WHERE attrelid = m.oid AND attnum > 0 ORDER BY attnum),
                    'is_published', is_published,
                    'is_logged', relpersistence = 'p' AND relkind <> 'f',
                    -- From PostgreSQL 18 on, updates fail if the identity has a generated column that is not published.
                    'has_usable_identity', relreplident = 'd' OR relreplident = 'f' AND NOT (
                        current_setting('server_version_num')::int >= 180000 AND EXISTS (
                            SELECT FROM pg_attribute WHERE attrelid = m.oid AND attgenerated <> '' AND NOT attisdropped)))
                    ORDER BY m.oid) AS relations,
                bool_or(relrowsecurity) AS has_row_security,
                bool_or(m.oid IN (TABLE filtered)) AS is_filtered,
                array_agg(m.oid) FILTER (WHERE m.relispartition) AS partition_ids,
                string_agg(concat_ws(' ', attachment_xid, :relation_revision), ' ' ORDER BY m.oid) AS revision,
                coalesce(sum(reltuples) FILTER (WHERE relkind = 'r' AND reltuples > 0), 0)::bigint AS estimated_row_count
            FROM member JOIN pg_class m ON m.oid = member.oid) tree
        WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition
            AND (n.nspname = ANY(:identifiers) AND c.relname = ANY(:identifiers)
                OR :has_all_tables AND (c.oid IN (TABLE visible) OR (n.nspname, c.relname) IN (
                    SELECT (pair ->> 0)::name, (pair ->> 1)::name FROM json_array_elements(:qualified_names) pair)))
            AND n.nspname NOT IN ('pg_catalog', 'information_schema')
        ORDER BY c.relname, n.nspname))
