# N384: `-- allow query: GUARD` was ignored

**Found by** an independent model that tested the clients and guards.

**Symptom.** With `-- allowIf: is_member`, `-- allowed for: is_member` or the like, `check` passed and every token read the rows.

**Cause.** Only five connectives could stand between the key and the name.

**Fix.** A sentence that ends with the name of a guard is refused if two of three signs agree: a word like `allow` anywhere before it, a separator
directly before it, and a name that is no ordinary word. So the key may be in any language. A word such as `see` makes it a reference.

An independent model that tested the first fix found that it refused `-- Does not require is_member`, and missed `-- acl: is_member (members only)`.
A negated sentence without a separator is now a reference too, and a remark may follow the name.

**Test.** `refuse_a_comment_that_ends_with_a_guard_after_any_key` in `sql`.

**Cost.** Prose such as `-- Used with: is_member` beside a query without that guard must be reworded.
