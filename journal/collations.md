# Collations

## The problem

Text was ordered and case-mapped under `C`, whatever the database used. In an `en_US.UTF-8` database, `ORDER BY name LIMIT 2`
returned Bob and Zoe instead of alice and Bob, and `ILIKE 'émile'` missed Émile. A `citext` column declared as `text` compared
by bytes, so a banned user could pass a guard.

## The library

| Option | Outcome |
| --- | --- |
| ICU4X, in Rust | Not built. It has one version of the Unicode data, and cannot give glibc's order |
| Link glibc's and ICU's functions at build time | Not built. It needs ICU's headers, and the binary would not start without that ICU version |
| Load both at run time | Chosen. One binary used ICU 72 beside PostgreSQL 15.18 and ICU 78 beside 18.6, selected by the collator's version |
| Rust's own case mapping, for the builtin provider | Rejected: its Unicode version is the compiler's. The tables are read from the database instead |

The database answers a fixed probe, and the schema stores the checksum. The source does not verify separately: it compiles the
queries like any other node, and so meets the same check. A probe is a sample, so at first the versions had to be equal too.

## Another release of glibc

Equal versions rule out most hosted databases, whose operating system the user does not choose. `strcoll` under `en_US.UTF-8` was
compared among glibc 2.28, 2.34 and 2.39 (conda-forge's `sysroot_linux-64`) and Debian's 2.36. All four ordered 1,112,032 single
characters and 500,000 random strings identically. The guess that the probe would therefore match was wrong: they have 2,779, 2,799,
2,879 and 2,879 characters with a case mapping.

So a node with another version compares the order of 58,000 characters, and maps case with the database's tables. Sorting all
204,000 up to U+323AF was built first, and took PostgreSQL 40 s on a loaded machine, nearly all of it beyond U+FFFF.
A cluster on glibc 2.39 then matched PostgreSQL on 2.36 in 5,120 results of 64 queries under writes.
`initcap` also needs the class of every character, and stays refused. ICU's order changes with each Unicode version, and several
versions can be installed, so it still has to be equal.

A sample cannot prove an equal order, so this [was removed again](bugs/E8-sampled-equivalence.md), except for the case tables of a byte order.

## Sort keys under glibc

The first guess was that `strxfrm` only differed from `strcoll` in releases before 2.28. It is wrong. On glibc 2.36, of 3 million
pairs of short strings that differ by one or two edits, the two functions disagreed on 18,998 under `en_US.UTF-8` and on 21,048
under `fr_CA.UTF-8`. One such pair is `!1文` and `!1 文`.

The cause is in `strcoll`. Digits and punctuation are compared backward at the second level. When a forward element follows a
run of backward ones, `strcoll` omits the run's second to last element. It still derives each string's weights from that string
alone, so a key exists.

| Option | Outcome |
| --- | --- |
| `strxfrm` | Wrong for 0.6% of near pairs |
| A comparator in every ordered structure | Not built. It is right, but rules out key prefixes, range points and bytewise indexes |
| Keys from the locale's tables, in `strcoll`'s traversal | Chosen. No difference among 1 million generated strings per locale, in `en_US`, `fr_CA`, `cs_CZ` and `tr_TR`, each compared with its neighbors by edit and by key |

The keys depend on the layout of glibc's tables, so every load checks them against `strcoll` on the probe. Only glibc 2.36 on
x86-64 has been tested.

## Sort keys under ICU

The second wrong guess was that `ucol_getSortKey` always agrees with `ucol_strcollUTF8`. The generated test found three
differences in ICU 72. In each, the strings have a common prefix, which the comparison skips.

| Case | Found among | Decision |
| --- | --- | --- |
| Backward accents (`fr-CA`) | 20,000 strings | The locale is refused |
| Ignored punctuation (`ka-shifted`) | 20,000 strings | The locale is refused |
| `и`, U+0C3C, U+0306: a contraction around a rare combining mark | 1 million strings, in the last of four locales | Text with a character from U+0300 on is compared by its keys |

PostgreSQL sorts with both functions, so it has no single order in these cases. In the third, agreeing with our own keys matters
more: a view's range index uses keys and its filter uses the comparison, so a difference would lose updates.

## Derivation

Putting the collation into `DataType` would have touched every match on text, and stored schemas. Instead the binder derives it,
as PostgreSQL does, and replaces only the calls that need one by `Function::Collated`. A plan under `C` has no such call. A rule
that matches `Function::Compare` cannot misread a collated comparison.

Constant folding was the trap: `lower('É')` was folded when the call was built, before any collation was known. Such calls are
now folded after derivation.

`citext` could be emulated by rewriting each operator. It is refused instead, because join keys, group keys and partitioning all
rely on equal values having equal bytes. A primary key of such a type stays usable, since a row's identity needs no equality.

## Checks and cost

The generated comparison with PostgreSQL 15.18 ran 9,000 queries under each of `en_US.UTF-8`, `en-US` and `tr` (ICU), with
`LIVEJOIN_TEST_SEED=1000 LIVEJOIN_TEST_SCALE=15`. It compared 18,297 of them, at 381,028 results, and found no difference.

[The cost](../docs/reference/text.md#cost) is about twice that of `C` when strings differ early. With a common prefix it is five to six
times, because sorted rows keep 16 bytes of each key and compute both keys again at every tie.
