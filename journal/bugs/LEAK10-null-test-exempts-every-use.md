# LEAK10: a token without an optional claim got more rows

**Found by** an independent model that tested guards on the release.

**Symptom.** A claim with a NULL default was accepted as the argument of a `STRICT` function below `NOT EXISTS`, and in `LIMIT`.

**Cause.** Any test of the claim for NULL exempted the whole statement, and the inliner adds one for `STRICT`. Items without a rule, such as `LIMIT`, counted as harmless.

**Fix.** Every kind of item has a rule. A test exempts only what it keeps from being evaluated, and a test that yields NULL states nothing. Time bounds, and the first row of an order, are followed too.

**Test.** `show_no_further_value_to_a_token_without_an_optional_claim` in `differential`; `refuse_an_optional_claim_whose_absence_can_widen_access` in `sql`.

**Cost.** A statement whose NULL test does not control the use is refused, also a stored one.
