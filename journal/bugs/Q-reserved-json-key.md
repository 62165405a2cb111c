# A JSON key that the library reserves crashed engines

**Found by** an independent model that tested the SQL layer, as a lead.

**Symptom.** A `json` parameter's keys were reordered, and the key `$serde_json::private::RawValue` was interpreted. With the
current `serde_json`, reading a member of a stored or computed value in which that key comes first panicked. The sorting of
jsonb keys could put it there after validation.

**Cause.** Parameters passed through `serde_json::Value`, and the JSON types were split into members with `RawValue`. Both
treat that key specially.

**Fix.** `953ba5e` keeps parameters as text. The JSON types now use only `IgnoredAny` and byte offsets.

A request with that key in first position was then still refused as malformed. The primary, the gateway and `livejoin subscribe` now prefix
the key before they parse a message, and the value loses the prefix when its type is known (`data/src/reserved_json_key.rs`). Writing `$` as
`\u0024` does not help, since the library decodes escapes. The JWT library refused that key in a token's claims, so it now only verifies the token, and the
gateway parses the verified payload like a request. `livejoin token` removes the prefix before it signs.

**Tests.** `treat_the_private_key_of_the_json_library_as_any_other` in `differential`,
`accept_the_private_key_of_the_json_library_in_values_and_parameters`, `accept_the_private_key_of_the_json_library_in_a_claim` and
`read_parameters_claims_and_stored_values_as_postgres_reads_their_text`.

**Cost.** One more allocation per parsed object, and two substring searches per request and JSON value. A token's payload is decoded once more.
