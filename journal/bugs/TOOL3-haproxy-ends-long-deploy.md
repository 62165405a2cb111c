# TOOL3: HAProxy reported a long deploy as failed

**Found by** an independent model that tested a new user's first week.

**Symptom.** A deploy of over 60 s exited with 1, and was applied afterwards.

**Cause.** The writers' backend inherited the timeout of 60 s.

**Fix.** It has HAProxy's longest timeout. The health check still ends the requests of a frozen primary.

**Tests.** `test_wait_for_a_deploy_beyond_the_default_timeout`.
