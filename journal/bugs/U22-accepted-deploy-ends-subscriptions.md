# U22: an accepted deploy ended subscriptions

**Found by** an independent model that tested deploys.

**Symptom.** A deploy added `-- default: :limit = -1`, or an optional claim that tokens carry with another type. It was accepted without `--allow-breaking`, and open subscriptions ended.

**Cause.** `check_compatibility` asked only whether a request still binds, and compared a claim only with the same query's.

**Fix.** It evaluates each `LIMIT` and `OFFSET` that depends only on defaults, and reports a newly negative one. It compares a new optional claim with the types that all deployed queries give it.

**Limit.** No node knows the type of a claim that no query reads. Binding a mistyped claim as NULL was rejected, since it would hide rows without an error.
The rest of the report is [by design](../compatible-deploys.md#breaking-changes): `livejoin up` deploys a breaking edit with a warning, and an HTTP deploy that omits `allow_breaking` protects only open tabs.

**Test.** `report_a_default_or_an_optional_claim_that_would_end_subscriptions` in `crates/sql`.

**Cost.** An optional claim needs `--allow-breaking` if other queries read it as `text` and this one as a number, even if all its values are digits.
