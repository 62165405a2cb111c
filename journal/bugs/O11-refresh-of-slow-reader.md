# O11: a slow reader's `refresh` is not read

**Found** by an independent model that tested the engines. A client that read a 12 MB result slowly refreshed its token in
time, and was closed when the old one expired.

**Cause.** The gateway read nothing while a write was blocked. That bounded the replies that it queued, but expiry was still
checked.

**Fix.** A blocked connection is read until the replies to its requests and pings take 16 KiB.

**Tests.** `read_requests_while_a_write_is_blocked`.

**Cost.** Up to 16 KiB and the replies to one message per blocked connection.
