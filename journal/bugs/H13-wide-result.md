# H13: a result with many columns blocked the engines

**Found by** an independent model that tested SQL.

**Symptom.** `SELECT *` on 2,000 rows of 1,500 columns never answered. Both engines were silent for so long that the gateway closed all
its connections.

**Cause.** A stored row indexed at most 31 columns, and searched any other from its start, so reading all was quadratic. A row also
counted as one unit of work whatever its column count.

**Fix.** A row of 48 or more columns stores the offset of every eighth one. Every operator gains from that, which a sequential reader in
the result alone would not give. A result's columns count toward the size of a slice. The first result now takes 0.8 s, and another team
waits for 0.1 s.

**Tests.** `build_a_result_with_many_columns_in_more_steps` in `dataflow` failed before.
`skip_few_values_to_read_any_column_of_a_wide_row` tests the new offsets.

**Cost.** Half a byte per column of a wide row. Storing a row of over 255 bytes walks up to 48 of its values.
