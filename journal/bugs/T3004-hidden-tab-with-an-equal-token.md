# T3004: a hidden tab's token expired if its function returned the same one

**Found by** a review of the clients.

**Symptom.** The token function returned its cached token until 10 s before the expiry, as the libraries of identity providers do. In a hidden tab, 8 tokens of 60 s expired in 10 minutes.

**Cause.** Heartbeats wake a hidden tab for its refresh. Their interval follows the token's remaining validity, but was updated only for a new token.

**Fix.** It is updated after every call of the token function.

**Test.** `short tokens are refreshed in time`, with `renewalMarginMs`.
