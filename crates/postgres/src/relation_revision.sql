-- An expression: the revision of the table or partition `m` of `pg_class`, and of its entries in the publication.
--
-- The row type is updated when the table is renamed or moved to another schema. A table that the publication does not
-- list by name can be made unlogged and logged again, of which a new file is the only trace. For a partition, the event
-- trigger reports that.
concat_ws(' ', m.oid, (SELECT xmin FROM pg_type WHERE oid = m.reltype),
    (SELECT concat_ws(' ',
        coalesce(
            (SELECT 'entry ' || oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = m.oid),
            CASE WHEN NOT m.relispartition THEN 'file ' || m.relfilenode END),
        (SELECT oid FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = m.relnamespace))
    FROM pg_publication p WHERE pubname = :publication))
