# T1202: JSON documents take more of an engine's disk than in `540a432`

**Found by** an independent model that tested upgrades. It was a regression of `b2460194`.

**Symptom.** 100,000 rich-text JSON documents of about 500 bytes took 67.1 MB instead of 14.6 MB. On a disk of three times the release's use, the engine was not ready after 30 s.

**Cause.** Leaves were no longer compressed, [to make reads cheaper](../store-reads.md).

**Fix.** FSST compresses each value by itself. English prose now takes 0.90 times the release's bytes.

**Open.** JSON documents still take 1.73 times as many. A symbol of FSST has at most 8 bytes, whereas LZ4 refers to a repetition of any length.

**Tests.** `compress_text_and_never_enlarge_rows` in `crates/store`. The remainder is the expected failure `store_json_documents_as_compactly_as_lz4_blocks`.
