# N611: a revocation after a discarded one was missed

**Found by** a model that read the code.

**Symptom.** While a client did not read, its access was revoked, a rewind discarded that, and it was revoked and granted again. The client got no
`forbidden`. Nothing leaked.

**Cause.** The guard kept its first denial and ignored later ones. Once the client read again, that denial was dropped as discarded.

**Fix.** A denial replaces a failure whose version is discarded.

**Test.** `end_a_subscription_whose_denial_is_repeated_after_a_rewind_while_its_client_does_not_read`. The case was not run on real processes.

**Cost.** None.
