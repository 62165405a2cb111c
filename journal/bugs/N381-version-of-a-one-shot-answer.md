# N381: results after `fetchRows` could be older than its answer

**Found by** an independent model that tested the clients and guards.

**Symptom.** A second `fetchRows` through another gateway, or the first result of a query that was subscribed afterwards, showed an earlier version
than the first answer.

**Cause.** The client remembered only the versions of its connection. The HTTP answer also lacked the `log_tag` that `previous` needs.

**Fix.** The answer has `log_tag`, and `SeenVersion` keeps the highest version of both paths. Later requests and new connections send it as
`previous`. On a connection that is already open, the client keeps a lower first result `loading`, and sends `sync` for that version. An error body of
a proxy is now `disconnected` instead of a `TypeError`.

**Test.** `fetch-rows.test.ts`.

**Cost.** A first result directly after `fetchRows` can wait for one more round trip. Results that are already shown do not wait.
