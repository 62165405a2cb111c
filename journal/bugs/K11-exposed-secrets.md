# K11: tokens without TLS, secrets in the process list, and demo controls without a login

**Found by** a review of the code.

**Symptom.** Every user of the machine could read the password of `up --postgres URL`, or a secret that was given as an option, in the
process list, and could use the demo's controls. On a non-loopback address without a certificate, tokens travel unencrypted.

**Cause.** Linux shows the arguments of a process to all users. The demo checked only `Host` and `Origin`, which stop browsers but no
other program. TLS is optional.

**Fix.** A process with a secret argument executes itself again, with that argument in its environment, which only its owner can read.
The demo's API requires a random token, which is the fragment of the address that the demo prints. Files needed no change:
`secrets.env` and backups have mode 0600, and the log's directory has 0700.

The search for secrets at first expected the value directly after its option, and so missed
`--gateway-arg=--jwt-secret --engine-arg=... --gateway-arg=SECRET`. It now follows each role's arguments separately.

**Second fix.** The first left an argument visible before the second `exec` and in a wrapper such as `sudo`, and only warned about plaintext.
A non-loopback listener now needs its certificate or `--allow-plaintext`, since a node cannot tell a proxy that ends TLS from an exposed port. The four
secrets have no argument any more: one parser takes the variable as the secret, and the option as a file. The second `exec` remains for
`--postgres` and `--token`.

**Tests.** `read_a_secret_from_a_file_and_refuse_it_as_an_argument`, `require_a_certificate_or_allow_plaintext_on_a_non_loopback_address`,
`hide_the_password_in_the_arguments_of_the_supervisor`, and "refuses a request without the access token, and the page says so".

**Cost.** Clusters behind a proxy need one more variable. The demo's page works only at the printed address.
