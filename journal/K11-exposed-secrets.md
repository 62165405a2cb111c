# K11: tokens without TLS, secrets in the process list, and demo controls without a login

**Partly fixed.**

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

**Still open.**

- An argument is visible for the milliseconds before the second `exec`, and in a wrapper such as `sudo`. No program can prevent that.
- A node accepts tokens without TLS. The docs of `76a3214` describe clusters that end TLS at a load balancer, and a node cannot tell
  those from an exposed one. Refusing the address would stop them from starting, so it was not tried.

**Tests.** `hide_secret_arguments_from_the_process_list`, `hide_the_password_in_the_arguments_of_the_supervisor`, and "refuses a request
without the access token, and the page says so". The expected failure is `require_tls_for_the_admin_token_on_a_non_loopback_address`.

**Cost.** One more `exec` for a command with a secret argument. The demo's page works only at the printed address.
