# Policies, views and SQL functions are inlined by the binder

**Problem.** Six of the corpus's queries hold no permission at all: policies and their helper functions do. They were refused, as were views.

**Design.** `Schema::definitions` stores the texts, from the catalog or from `schema.sql`. The binder parses one where a query uses it.

- **PostgreSQL decides who may read what.** `definitions.sql` evaluates privileges and the applicable policies for the subscriber's role and for each
  owner of a view or `SECURITY DEFINER` function. The binder only tracks which role is reading.
- **No barrier operator.** An error is a value that is raised only for a row that passes every condition, so a policy is an ordinary condition.
- **A change applies at its commit through an existing rule.** The used definitions are part of the fingerprint, and the source already makes a
  query with a changed fingerprint wait for the catalog's LSN. Only the watched catalog rows are new, and only for applications with definitions.
- **Claims.** The whole token as one parameter would make a view per token, since `exp` differs. Each claim that `->` or `->>` reads is a parameter of its own, which is an object
  with one member. So the expression stays as it is, and JSON null and a missing member keep their meaning.

**Not built.** A policy's truth value as part of the view's key, which would let the members of a team share views. A membership policy makes one view per user.

**Tests.** `definitions.rs` compares 11 queries for two tokens with PostgreSQL under `SET ROLE`, at the mutation id of each of 11 migrations, and checks that each migration changes a result.

## An independent test

Another model compared 208 subscriptions of two users with PostgreSQL under `SET ROLE`, after each of 12 batches of writes and 16 changes of policies, role memberships, functions and owners.
They were 34 queries and 70 random [declared filters](declared-filters.md) per user, with `FULL JOIN`, set functions, regular expressions, views, and casts and divisions that fail on the hidden rows in conditions, join keys and orders.
The clients also resumed, once with the other user's handles, and sent parameters that are named like claims. No result differed, and no message held a hidden value. No node was killed.
