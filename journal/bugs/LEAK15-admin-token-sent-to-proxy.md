# LEAK15: a command sent the admin token to a proxy

**Found by** an independent model that tested the operator's tools.

**Symptom.** With `http_proxy` set, `livejoin status` sent a local cluster's admin token to the proxy.

**Cause.** `resolve_connection` used the HTTP library's default, which follows the environment for every URL. The other clients had turned that off.

**Fix.** A proxy is used only if all URLs are `https` and none is local, since it then sees no token.

**Tests.** `send_no_admin_token_to_the_proxy_of_the_environment`.

**Cost.** A cluster without TLS can no longer be reached through a proxy.
