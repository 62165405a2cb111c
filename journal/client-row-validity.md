# A client's rows carry their claims and their version

**Problem.** Five bugs (LEAK13, LEAK14, WRONG4, WRONG5 and WRONG11) showed rows of a previous user, or rows that were older than ones already shown. The client kept
its cache valid by evicting entries at certain moments, and any later insertion bypassed that. Preloaded rows and the rows of previous parameters were held by hooks, with no check.

**Decision.** `StoredResults.findRows` checks cached and preloaded rows at each read, against the hash of the token's claims, the last confirmed write, and the last change
of the same list. Hooks hold no rows: `keepPreviousData` keeps the previous subscription instead, so edits and revocations apply to it like to any other.

## Subscribed rows after a change of claims

None of the rejected options was built.

| Option | Verdict |
| --- | --- |
| Hide all rows whenever a claim other than the times and `jti` changes | Rejected. A provider may change a claim in every token, and each routine refresh would blank the page, even offline |
| Hide them at once, but only after `refreshToken` or for another `sub` | Rejected. Results that do not depend on the claims would flash, and Suspense would show its fallback |
| Wait for the first update after `refreshed` | Rejected. If no result changes, a quiet connection gets none for 20 s |
| Resume everything under new ids, as in a move, and hide what is unanswered after 1.5 s | Chosen. Messages of the previous claims name ids that no longer exist, and it works with every gateway |

After a failed `refreshToken`, the previous token stays in use, as documented. Its rows carry its claims, so they vanish with the next token.

A preloaded result carries a hash, since the claims must not appear in a page. A server may use other tokens than the tab, so the hash is compared only after a change.

## The generator

`random-history.test.ts` runs 300 histories of 150 steps in 5 s. In the client of `540a432` it finds:

| Violation | Histories |
| --- | --- |
| A previous user's rows, one-shot answer, or edit | 281, 119, 52 |
| A missing confirmed write, or edit | 217, 29 |
| Rows of a lower version | 170 |
| A doubled row | 176 |
| `mutate` does not settle | 25 |

It found the doubled row in only 1 of 2,000 histories until it got a step in which a one-shot answer overtakes the socket. It also found two mistakes in the first version of
the fix: a mutation from before the first token was attributed to the next user, and a mutation of unknown outcome withheld the edits of queries that it did not edit.
