# N507: a PEM file with a byte order mark got a misleading error

**Found by** an independent model that tested the operator's files.

**Symptom.** A certificate and its key were reported as no usable pair, or the file as having no certificate.

**Cause.** The parser of rustls skips a block whose first line starts with the mark.

**Fix.** The marks are removed first, for a node's certificate and key, `--ca-certificate` and the files of a PostgreSQL connection.

**Test.** `read_tls_files_that_start_with_a_byte_order_mark` in `crates/livejoin`.

**Cost.** None.
