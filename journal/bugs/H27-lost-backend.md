# H27: a source keeps a connection whose backend is gone

**Found** by an independent model that tested the PostgreSQL source. Behind a proxy that lost its server side, the source stayed
`streaming` and delivered nothing.

**Cause.** The proxy acknowledged every segment, so no TCP timeout expired, and reads had no deadline.

**Fix.** Every 5 s, from the connection on, a probe asks whether the URL's server is the same and has both backends. A deadline on
reads would also end the creation of a slot, which may rightly take long.

**Test.** `reconnect_after_a_proxy_loses_the_server_side_of_its_connections`.

**Cost.** One more short connection every 5 s. [N172](N172-blocked-connection.md) covers a proxy that keeps both sides open.
