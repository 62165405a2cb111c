# Do the generated tests of access find the release's bugs?

**Problem.** Each family of leaks and wrong answers got a generated test together with its fix. A generator that passes proves little unless it fails on the code that had the bugs.

**Method.** The tests of `differential` were copied into a checkout of `540a432`, where they compile unchanged. The tests of a cluster ran with that release's binary. Each ran once, with its default seed.

| Family | Test | On `540a432` |
| --- | --- | --- |
| Names and privileges | `resolve_each_name_as_postgres_does_or_refuse_its_query` | 444 differences from PostgreSQL |
| A plan's identity | `change_the_identity_of_a_query_with_its_result` | A result changes, and its identity does not |
| Proven definitions | `equal_postgres_at_each_version_of_a_random_history` | [Fails within its first rounds](bugs/LEAK6-reverted-definition.md) |
| Inlined calls | `match_postgres_on_calls_of_generated_functions` | 89 queries fail. The 30 that it prints are refusals, so a wrong value was not seen |
| Guards | `hide_the_rows_of_other_keys_from_a_guarded_query` | 217 accepted statements leak |
| Replaced policies | `hide_the_rows_of_other_claims_from_a_query_that_replaces_policies` | 669 leak |
| Optional claims | `show_no_further_value_to_a_token_without_an_optional_claim` | 139 leak |
| Confirmations | Three scripted tests of `own_writes.rs` | All three fail. The random histories of `scripts/postgres_history` read `livejoin.mutations`, but were not run on it |
| The TypeScript client | `random-history.test.ts` | [Finds its bugs](client-row-validity.md) |

**What no generator covers.** Generated policies never fail, so [T2701](bugs/T2701-failed-policy-reveals-matches.md) was found by hand.

**Two leads that needed no fix.** An empty `or` in a filter keeps the policies: `keep_the_policies_of_a_query_with_an_empty_filter`. A reverted rename of an unread column is noticed wherever a role or a
function reads its table: `notice_a_reverted_rename_of_an_unread_column_to_the_parameter_of_a_function`. By the code, a query's own text without a role keeps its deployed meaning across such a rename, as a view does.
