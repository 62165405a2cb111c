# N401: quotes in `secrets.env` became part of the secret

**Found by** an independent model that tested the log and the operator's tools, as a suspicion that a test confirmed.

**Symptom.** With `export LIVEJOIN_JWT_SECRET="…"`, the cluster used the quotes too, so it refused tokens that were signed in a shell that had sourced
the file. A line without `export` was ignored, and a new secret was generated.

**Cause.** The file was searched for the exact form that `livejoin up` writes.

**Fix.** `shlex` splits it, and the last assignment applies, as in a shell. Variables are not expanded.

**Test.** `read_a_secret_as_a_shell_does`.

**Cost.** An edited secret with a quote, a backslash or a space must be quoted.
