# One proof that a guard tests its keys

**Problem.** The checker counted a key as tested by any comparison in which it was alone, and had an exception for each form that a tester had found. Three testers in a row found further
forms ([T403](bugs/T403-guard-holds-without-a-key.md), [T702](bugs/T702-condition-on-parameters-alone.md), [T903](bugs/T903-negated-and-computed-tests.md)), and two fixes refused safe guards.

| Option | Outcome |
| --- | --- |
| A further exception per form | Failed three times |
| Count only `key = value`, and intersect the sides of an `OR` | Not built. It refuses `OR is_public`, `OR :jwt_is_admin`, and "a member of the project or an administrator of its team" |
| Negation normal form, a fixed point of equalities from the claims, and one set of tested keys per way | Chosen |

`normal_form.rs` pushes the four outcomes (true, false, not true, not false) through the operators, `CASE`, `COALESCE`, lists, unions, outer joins and aggregates. A form that it does not know equates
nothing. `proofs.rs` starts from the claims, and follows equalities to rows and keys. The same proof serves the gates of `replaced_by_queries`.

No analysis can tell `OR is_public` from `OR id > 0`. So three forms count as the author's statement, and [the reference](../docs/reference/authentication.md#accepted-forms) lists them.

**What the generator found in the first version.** It composes boolean forms over two keys, and evaluates each accepted one in PostgreSQL with a forbidden key.

- A branch with a claim and one key counted as a statement. The negation of a `STRICT` function is such an `OR`, so it tested the key that it denied. Only a branch without a claim is a statement now.
- Each conjunct with one key counted as a whole guard, so `:claim BETWEEN :a AND :b` tested both. A block's gates are now proven together.
- The copy with which `IN` tests for NULL reads only claims, and counted as a gate that admits everything.

**What is not covered.** The joins of the guarded query still follow [their own rule](guard-dependencies.md), in which any condition that no client can change joins a table, also `<>`.
Optional claims keep their analysis of effects, with one further rule for NULL operands.
