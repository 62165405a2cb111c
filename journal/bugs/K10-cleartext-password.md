# K10: an impostor can ask for the password in clear text

**Found** by reading the code, and reproduced with a server whose `pg_hba.conf` says `password`.

**Cause.** As in libpq, the default `sslmode=prefer` accepts any peer, and the peer chooses the authentication method.

**Fix.** Under `prefer` and `allow`, the source refuses that method over TCP unless `require_auth` lists it. Any other mode is the user's explicit
choice. An impostor can still collect an md5 or SCRAM response and guess offline, which only verification prevents.

**Test.** `send_no_cleartext_password_to_an_unverified_server_by_default`.

**Cost.** A server with LDAP or similar authentication needs an explicit `sslmode`.
