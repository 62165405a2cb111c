# Row encoding

## Problem

The same bytes are stored in the log, held in engines' memory (160M rows at peak, so each byte per row is 160 MB per
replica), and read in the innermost loop of every operator. The log knows no schema, and a deploy adds columns to a
table whose old rows stay as they are.

## Decision

A row is a concatenation of values, each a tag byte and a payload. The tag holds small integers (0 to 63) and the length
of short text (up to 159 bytes), and a 256-entry table maps it to the encoded length. Integers of all widths share one
shortest form.

Reasoning, not measured: because values are self-describing, a projection, a join's output and a key are all made by
copying bytes, a row shorter than its schema needs no version number, and JSON output needs no types. Because the
integer form is canonical, `integer = bigint` joins need no cast, and the key of most types is the value's own bytes.

## Measurements

`cargo bench -p livejoin-data`: 4,000 rows of an issue table (4 ids, title, status, priority, timestamp), in cache. The
machine was an AMD EPYC VM with 32 vCPUs under a load average of 40 to 54, and results were bimodal, probably by whether
the sibling hardware thread was busy. Each range is the best pass of each of five runs, in ns per row.

| Operation | Chosen | Alternative |
| --- | --- | --- |
| Bytes per row | 70 | 86 with a 16-bit offset per column |
| Read column 8 of 8 | 12.8 to 18.9 | 4.9 to 9.2 with the offset table |
| Read a 40-byte text column | 5.0 to 10.2 | 16.4 to 27.7 with UTF-8 validation |
| Copy all 8 columns | 38.9 to 58.6 | 50.0 to 82.6 by decoding and encoding |
| Decode all 8 columns | 29.4 to 38.5 | |
| Key of one column | 6.5 to 10.3 | |
| Sort key of one column | 11.8 to 18.2 | |
| JSON of all 8 columns | 253 to 333 | |
| Validate untrusted bytes | 67 to 102 | |
| Predicate of two comparisons, with its column reads | 59 to 74 | |

- **Offset table: rejected.** It saves about 9 ns on the last column and costs 23% more bytes, or 2.6 GB per replica at
  peak, where memory is the first limit. It also makes concatenation more than a copy. It would pay for rows of dozens
  of columns, but arrangements keep only the columns that plans use. Later, walking rows proved to be a sixth of the
  operators' instructions, so a row that an engine stores now has one offset byte per leading column. That gained 3 to 8%,
  and a smaller header paid for the bytes ([operators](operators.md#the-third-version)). The encoding is unchanged.
- **`&str` in `Datum`: rejected.** It needs either validation on each read, three times the cost, or an `unsafe`
  constructor at every site that wraps stored bytes. `Datum::Text` holds bytes instead. Comparison, keys, `LIKE` and
  JSON output work on bytes, only character-based functions validate, and the crate has no `unsafe`.
- **`#[repr(u64)]` on `Datum`: no effect.** The guess was that the unaligned UUID payload caused store-forwarding stalls.
  In four alternating runs the predicate took 61 to 81 ns without it and 60 to 78 ns with it. Not kept.
- **Forced inlining of decoding and comparison, and decoding literals without a length lookup: kept.** Together they took
  the predicate from 66 to 84 ns down to 59 to 74 ns. They were not measured separately.
- **Timestamps without `write!`, and a two-digit fast path: kept.** In the same runs, JSON output went from 289 to 356 ns
  down to 253 to 333 ns.
- **A failed benchmark.** The first version used 100,000 separately allocated rows. Reading the first column then took
  anywhere from 10 to 87 ns, often more than the last column: it measured the shared cache, not the encoding.

## Types stored as text

Reasoning, not measured. `numeric` and `jsonb` are stored in PostgreSQL's output form. They are mostly passed through to
clients, which is then a copy. Numeric comparison and keys work on the digits without allocation, and a member of a jsonb
value is a slice of it. The cost: numeric arithmetic parses into a big integer, and `->` scans the enclosing object.

Enum values are stored as labels, not indexes, so that adding a label in the middle leaves stored rows valid. Only
ordering needs the type.

## Partition function

A plain hash of 10,000 sequential ids into 10,000 partitions leaves 1/e of them empty (by calculation), and `id % count`
sends ids with a common stride to few partitions. The function is `(id + hash(id / count)) % count`: each aligned block of
`count` ids covers every partition exactly once, and different blocks are rotated independently. A test checks both
properties, and another pins the values, since logs depend on them.

## What the comparison with PostgreSQL found

The differential tests call every operator and function with generated combinations of argument types. Their first runs
found these wrong guesses, all fixed:

- Rust's shortest float form is not PostgreSQL's. Rust rounds a tie in the last digit up (`3.5706353e+06` against
  `3.5706352e+06`), and may print a decimal exactly between two floats, which PostgreSQL never does.
- `NULLIF(date, timestamp)` is a date, and `NULLIF(varchar, text)` is text.
- `date_part('second', ...)` adds the fraction in floating point, so it is not `extract` converted to a double.
- `round(x, 32767)` was clamped silently to our scale limit. It is now an error.
- `right(text, -2147483648)` returns the whole text, because the negation wraps.
- The fraction of an ISO 8601 duration is rounded as part of its whole number: `P1.2M` is `1 mon 5 days 24:00:00`.
- The sum of the single value `-0` is `-0`.
- The date and interval parsers accepted malformed input, such as `2091-02-06-13:09:55` and `-+3.37 s`.

Later seeds, at five times the default scale, found three differences that remain. They are documented in docs/reference/types.md
and excluded by name in the test: years above 200,000, punctuation that PostgreSQL ignores in an interval, and an invalid
`LIKE` pattern such as `%_\`, which is false here and an error there when the text ends first.
