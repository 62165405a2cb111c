# TOOL17: two refusals named the wrong cause

**Found by** an independent model that compared queries with PostgreSQL.

**Symptom.** A `FULL JOIN` under a policy that calls a function was refused for "LIMIT, a window function or a recursion". With `bytea_output = escape`, the message was
"type bytea is not supported".

**Cause.** A scalar function with `FROM` is inlined with a limit of one row, and policies are part of the inputs. A `bytea` with that setting is treated as an unknown
type.

**Fix.** The first message also lists such functions, views and policies, but does not say which one it is. The second names the setting. Both queries are still refused.

**Test.** `errors.txt` in `crates/sql`, and `name_bytea_output_as_the_cause_of_a_refused_bytea`. Both scripts pass.
