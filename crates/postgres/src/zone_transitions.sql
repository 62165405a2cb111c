-- Returns the UTC offsets of each zone in the JSON array :zones, from :start to :end in epoch seconds, as an array of
-- objects in the same order. A zone without a name is the session's.
--
-- The offset is sampled every `step` seconds, and on both sides of each of the zone's `hints`. Then every span whose
-- ends differ is bisected down to one second. :offset(T) stands for the zone's offset at T.
SELECT coalesce(json_agg(json_build_object(
    'initial_offset_seconds', :offset(:start),
    'transitions', (
        WITH RECURSIVE sample AS MATERIALIZED (
            SELECT instant, :offset(instant) AS utc_offset FROM (
                SELECT generate_series(:start, :end, zone.step) UNION ALL SELECT :end
                UNION ALL SELECT hint - side FROM unnest(zone.hints) hint, generate_series(0, 1) side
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
