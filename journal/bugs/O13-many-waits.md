# O13: concurrent waits exceed the request rate

**Found** by an independent model that tested the clients. 1,500 calls of `waitForVersion` closed the connection with
`rate_limited`.

**Cause.** Each call sent its own `sync`.

**Fix.** All waits share one `sync`, for the lowest version that is not reached. The highest would not do, since a wait for a
version that never comes would delay the others. After a rewind, a binary search separates kept commits from discarded ones.

**Tests.** `1,500 waits share one request` and `a binary search separates 1,500 kept and discarded commits`.

**Cost.** A later wait may take a further round trip, and n waits across a rewind take log n.
