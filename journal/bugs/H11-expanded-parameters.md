# H11: expanded parameters exhausted a gateway

**Found by** an independent model that tested the SQL layer.

**Symptom.** 250 subscriptions with `[1e308, 1e308, ...]`, each within the message limit, took 13 MB each and aborted the
gateway.

**Cause.** Numbers are stored with all their digits, and only the size of the message was limited.

**Fix.** The encoded parameters of a view may take 512 KiB, twice a message. A request beyond that alone gets
`invalid_params`.

**Tests.** `refuse_parameters_that_expand_beyond_the_limit` in `sql`.

**Cost.** A new limit. It also excludes an array of more than about 58,000 one-digit floats.
