# T405: a token without an optional claim got redacted values

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** `profile - ARRAY[:jwt_hidden]` with a NULL default was accepted, and showed the hidden field. `540a432` has it too.

**Cause.** A strict function of a changed operand counted as harmless, although its other operand was stored.

**Fix.** That special case is deleted, so strict functions follow the rule of all others.

**Test.** `refuse_an_optional_claim_whose_absence_can_widen_access`.
