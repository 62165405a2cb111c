# Keys and claims that were misread

**Found** as leads by an independent model that tested the clients: a 21-digit claim was rounded, a key with `key_ops:
["encrypt"]` verified tokens, `--jwt-issuer` was split at commas, and a PEM file's second key was ignored.

**Cause.** `953ba5e` fixed the first two. The options shared one list syntax with file names, so the issuer
`CN=login,O=example` was refused and `CN=login` accepted. The library that parses a key reads only the first block of a file.

**Fix.** Issuers and audiences are split only at line ends. Every block of a PEM file is a key, and an invalid one is an
error. A file with several certificates is refused, because a chain would make its authorities signers of tokens.

**Tests.** `accept_an_issuer_and_an_audience_with_commas_only_as_a_whole`, `verify_with_every_key_of_a_pem_file`,
`keep_every_digit_of_a_numeric_claim` and `use_a_key_only_as_its_set_declares`.

**Cost.** A list with commas has to be rewritten; the changelog has the step.
