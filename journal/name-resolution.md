# Resolving names and privileges

## Problem

Four leaks (LEAK2 to LEAK5) and a wrong answer (WRONG7) had one cause. Three pieces of code each decided which catalog objects matter: a word filter in the
source, the binder, and the list of watched rows. Where they disagreed, the binder read "not fetched" as "absent" or "unrestricted".

## Decision

The source looks up every identifier that the binder's own tokenizer finds, in every schema that such an identifier or a search path names. It repeats that for the
definitions that it finds. The answers, also the empty ones, are stored as `NameLookups`. One resolver uses them for relations, functions and types, refuses a lookup
without an answer, and records each lookup as a dependency. The source watches those.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who resolves names | PostgreSQL, by `PREPARE` or `to_regclass` | The source cannot `SET ROLE`, its own `USAGE` would decide, and `PREPARE` waits for locks |
| What to fetch | The names that the binder reports as unanswered | The binder stops at its first error, so each name would cost a round. Tokens need one round per level of nesting, and the binder still refuses what they miss |
| | Each name in all schemas | A database with a schema per tenant would describe thousands of tables for one query |
| Who decides privileges | `has_table_privilege` and the like | They read caches. A commit is visible before its invalidations are sent, so the snapshot can have a `REVOKE` that the cache lacks, and no later check would differ. This follows from PostgreSQL's order of commit steps, and was not reproduced |
| | The ACLs and memberships of the snapshot | Chosen. It repeats PostgreSQL's rules in about 25 lines of SQL, which the generator compares with PostgreSQL |
| Operators in a string body | Refuse by the operator's name | One `=` for `(uuid, text)` would refuse `auth.uid()` |
| | Extend the test by a temporary view | Chosen. An outer query stands for the parameters, and the test runs on the body's own path. It is skipped unless an overload's name can occur, since it needs `USAGE` on the schemas that the body names |
| Operators behind a printed text | Analyze the text again | `IS DISTINCT FROM` prints no schema, so the text has lost the operator. `pg_depend` and the node tree have it |
| Overloads | Refuse beside any unsupported overload | It would refuse `f(integer)` beside `f(inet)`. An exact match loses only to a domain, a variadic function, or the real type of a value that is read as text |

## Mixed clusters

A node of protocol version 12 ignores the answers, but honors `query_refusals`. Below cluster version 13 the source therefore compiles twice, with and without the answers, and
refuses each query on which the two differ. So the leaks close with the first new source. The cost is one more compilation per catalog read until the upgrade is finalized.

## Locks

Printing a view, a policy or a parsed body locks its tables. A savepoint with a lock timeout per definition would cost a round trip each, and a timeout per locked one.
Instead the one statement reads `pg_locks`, as it does for generated columns, and takes a locked definition's text from the deployed application. The key is a hash of the node tree and of
the names, columns and enum labels that it refers to. An unlocked definition is always printed, so a gap in that hash could matter only during a lock.

## Evidence

`resolve_each_name_as_postgres_does_or_refuse_its_query` changes a catalog of six schemas 12 times under 91 queries. With seed 1, `540a432` gives 444 results that differ from PostgreSQL's,
and this design none. `livejoin check --postgres` on the 62 queries of three sample applications accepts the same ones, in 0.17 s each instead of 0.15 s (a debug build against a release build).

The first version of the statement joined each restriction with the printed policies. For 300 views of tables with two policies each, beside 3,000 other tables, one round took 14 s.
With a lookup by id it takes 0.13 s, where `540a432` needs about 1 s. These are single runs on a shared machine.
