-- Items of a FROM clause: `full_xid` is the 64-bit id within 2^31 of the snapshot whose low bits are `writer_xid`.
txid_snapshot_xmax(txid_current_snapshot()) base_xid,
LATERAL (
    SELECT CASE WHEN writer_xid <> '0' THEN
        (base_xid + ((writer_xid::text::bigint - base_xid + 2147483648) & 4294967295) - 2147483648)::text::xid8 END
) conversion (full_xid)
