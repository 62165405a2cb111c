# D1: `check` left its settings in the application's connection pool

Behind a transaction pooler, `check` printed `ok`. The application's next queries ran with its `search_path`, timeouts and `row_security`, and failed.

**Cause.** The first statement of each connection was `SET`, and a pooler hands that backend to other clients.

| Test for a direct connection | Outcome |
| --- | --- |
| The process id of `BackendKeyData` equals `pg_backend_pid()` | Rejected. Neon's proxy sends a random id on its direct connections too |
| A replication command succeeds | Rejected. It shows nothing about an ordinary connection to the same address |
| The `reset_val` of `application_name` is the name in our startup message | Chosen. It holds only if that message started the backend. PgBouncer applies the name with `SET`, and Neon's proxy forwards it |

**Fix.** Every connection makes that test first, in a statement without lasting effects, and otherwise fails with the remedy.

**Test.** `refuse_a_pooled_backend_before_changing_its_session`.

**Cost.** One round trip per connection. A session pooler, which the manual excluded already, is refused too.
