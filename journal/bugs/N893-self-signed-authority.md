# N893: the commands refuse the certificate that `openssl req -x509` makes

**Found by** an independent model that tested TLS.

**Symptom.** With such a certificate as `--http-tls-certificate` and `--ca-certificate`, `livejoin status` failed with `CaUsedAsEndEntity`. `curl` accepted it.

**Cause.** OpenSSL marks a self-signed certificate as an authority, which `webpki` refuses from a server.

**Fix.** The commands use the verifier of the PostgreSQL connection, which is now in `crates/runtime`. It accepts a certificate that equals a trusted one
and has not expired, and still verifies the name.

**Test.** `trust_a_self_signed_certificate_that_is_marked_as_an_authority` in `crates/livejoin/tests/operations`.

**Cost.** None.
