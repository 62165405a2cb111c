-- Returns the UTC offsets of each zone in the JSON array :zones, from :start to :end in epoch seconds, as an array of
-- objects in the same order. A zone without a name is the session's.
--
-- The offset is read on both sides of each of the zone's `hints`, and every `step` seconds in between. Of the latter, only the
-- instants with another offset than at the preceding hint are kept, with their neighbors. Then every span whose ends differ
-- is bisected down to one second. :offset(T) stands for the zone's offset at T.
SELECT coalesce(json_agg(json_build_object(
    'step', zone.step,
    'initial_offset_seconds', :offset(:start),
    'transitions', (
        WITH RECURSIVE hinted (low, low_offset, high) AS MATERIALIZED (
            SELECT instant, :offset(instant), lead(instant) OVER (ORDER BY instant) FROM (
                VALUES (:start), (:end)
                UNION SELECT hint - side FROM unnest(zone.hints) hint, generate_series(0, 1) side
            ) instants (instant)
        ), sample (instant, utc_offset) AS MATERIALIZED (
            SELECT low, low_offset FROM hinted
            UNION ALL SELECT instant, :offset(instant) FROM (
                SELECT DISTINCT unnest(ARRAY[instant - zone.step, instant, least(instant + zone.step, high)])
                FROM (SELECT generate_series(low + zone.step, high, zone.step) AS instant, low_offset, high FROM hinted) steps
                WHERE :offset(instant) <> low_offset
            ) instants (instant)
        ), span (low, low_offset, high, high_offset) AS (
            SELECT * FROM (
                SELECT lag(instant) OVER ascending, lag(utc_offset) OVER ascending AS previous, instant, utc_offset
                FROM sample WINDOW ascending AS (ORDER BY instant)
            ) neighbors WHERE previous <> utc_offset
            UNION ALL
            SELECT half.* FROM span,
                LATERAL (SELECT low + (high - low) / 2 AS middle) midpoint,
                LATERAL (SELECT :offset(middle) AS middle_offset OFFSET 0) measurement,
                LATERAL (VALUES (low, low_offset, middle, middle_offset), (middle, middle_offset, high, high_offset))
                    half (low, low_offset, high, high_offset)
            WHERE span.high - span.low > 1 AND half.low_offset <> half.high_offset
        )
        SELECT coalesce(json_agg(ARRAY[high, high_offset] ORDER BY high), '[]') FROM span WHERE high - low = 1
    )
) ORDER BY zone.index), '[]')
FROM json_to_recordset(:zones) AS zone (index integer, name text, step bigint, hints bigint[])
