# E4: the default `sslmode` took rows from an unverified server

**Cause.** The default was libpq's `prefer`, which accepts any certificate, and no TLS at all.

**Fix.** If any host is neither a socket, a loopback address nor `localhost`, the default is `verify-full`, with the system's roots unless there is a root file.
A failed negotiation names the alternatives. With `channel_binding=require` the default stays `prefer`, since that authenticates the server too.
No name is resolved for this decision, because a forged answer would then choose the mode.

**Tests.** `verify_a_remote_host_by_default` and `name_the_alternatives_if_a_remote_host_has_no_tls`.
